// Compact containers that are indexed by typed 32-bit ids.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <limits>
#include <numeric>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace deed::history {

template <typename Id>
inline constexpr Id kNone{std::numeric_limits<uint32_t>::max()};

// Returns the ids in [first, first + count).
template <typename Id>
auto GetIdRange(Id first, size_t count) {
  const uint32_t begin = std::to_underlying(first);
  return std::views::iota(begin, static_cast<uint32_t>(begin + count)) |
         std::views::transform([](uint32_t index) { return Id{index}; });
}

template <typename Id, typename Row>
class Table {
 public:
  Table() = default;
  Table(size_t row_count, const Row& row) : rows_(row_count, row) {}

  Id Add(Row row) {
    const Id id = GetNextId();
    DEED_CHECK(id != kNone<Id>);
    rows_.push_back(std::move(row));
    return id;
  }

  Row& operator[](Id id) { return rows_[std::to_underlying(id)]; }
  const Row& operator[](Id id) const { return rows_[std::to_underlying(id)]; }

  Id GetNextId() const { return Id{static_cast<uint32_t>(rows_.size())}; }
  auto GetIds() const { return GetIdRange(Id{0}, rows_.size()); }
  size_t size() const { return rows_.size(); }

 private:
  std::vector<Row> rows_;
};

// Assigns consecutive ids to distinct strings, at about 20 bytes of overhead each.
template <typename Id>
class StringTable {
 public:
  StringTable() = default;
  StringTable(const StringTable&) = delete;
  StringTable& operator=(const StringTable&) = delete;

  Id Intern(std::string_view text) {
    const Key key{static_cast<uint32_t>(std::hash<std::string_view>()(text)), text};
    return ids_
        .lazy_emplace(key,
                      [&](const auto& construct) {
                        characters_.append(text);
                        construct(Entry{key.hash, end_offsets_.Add(characters_.size())});
                      })
        ->id;
  }

  // The view is valid until the next Intern.
  std::string_view operator[](Id id) const {
    const size_t begin = id == Id{0} ? 0 : end_offsets_[Id{std::to_underlying(id) - 1}];
    return std::string_view(characters_).substr(begin, end_offsets_[id] - begin);
  }

  auto GetIds() const { return end_offsets_.GetIds(); }
  size_t size() const { return end_offsets_.size(); }

 private:
  // The set keeps each hash, so that it grows without reading the strings.
  struct Entry {
    uint32_t hash;
    Id id;
  };

  struct Key {
    uint32_t hash;
    std::string_view text;
  };

  // Hashes and compares entries and keys.
  struct Lookup {
    using is_transparent = void;

    std::string_view GetText(Entry entry) const { return (*table)[entry.id]; }
    static std::string_view GetText(Key key) { return key.text; }
    size_t operator()(auto key) const { return key.hash * 0x9e3779b97f4a7c15; }  // To 64 bits.
    bool operator()(auto a, auto b) const { return a.hash == b.hash && GetText(a) == GetText(b); }

    const StringTable* table;
  };

  std::string characters_;
  Table<Id, size_t> end_offsets_;
  absl::flat_hash_set<Entry, Lookup, Lookup> ids_{0, Lookup{this}, Lookup{this}};
};

// An immutable multimap from dense ids to values, built in linear time.
template <typename Id, typename Value>
class Groups {
 public:
  Groups() = default;

  // `enumerate(emit)` is called twice, and calls `emit(id, value)` for each entry. A group keeps
  // the order of its values.
  template <typename Enumerate>
  Groups(size_t id_count, Enumerate enumerate) : offsets_(id_count + 2) {
    enumerate([&](Id id, const Value&) { ++offsets_[std::to_underlying(id) + 2]; });
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    values_.resize(offsets_.back());
    enumerate([&](Id id, const Value& value) {
      values_[offsets_[std::to_underlying(id) + 1]++] = value;
    });
  }

  std::span<const Value> operator[](Id id) const {
    const uint32_t index = std::to_underlying(id);
    return {values_.data() + offsets_[index], values_.data() + offsets_[index + 1]};
  }

 private:
  std::vector<uint32_t> offsets_;
  std::vector<Value> values_;
};

}  // namespace deed::history

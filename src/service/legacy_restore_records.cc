#include "service/legacy_restore_records.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "runtime/hash.h"
#include "service/part_iterator.h"
#include "service/restore_record.h"

namespace deed {
namespace {

// The names are hexadecimal, so they precede this one and those of the current records.
constexpr std::string_view kEndName = "g";

std::string GetAttribute(const Attributes* record, const std::string& key) {
  return record != nullptr && record->contains(key) ? record->at(key) : "";
}

}  // namespace

Task<Result<LegacyRestoreRecords>> LegacyRestoreRecords::Load(Runtime& runtime, NodeCore& core,
                                                              RestoreRequest request) {
  LegacyRestoreRecords result;
  result.pool_id_ = core.GetStatus().pool_id;
  result.request_ = std::move(request);
  PartIterator parts(runtime, core, kRestoreNamespace, {.include_attributes = true},
                     result.request_.timeout);
  for (std::string min_name;;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await parts.SeekTo(min_name));
    if (part == nullptr || part->name >= kEndName) {
      co_return result;
    }
    result.records_->emplace(part->name, part->attributes.value_or(Attributes()));
    min_name = part->name + '\0';
  }
}

bool LegacyRestoreRecords::HasCall() const {
  return request_.call_id &&
         FindRecord("call " + request_.call_id->ToString(), "", request_.prefix) != nullptr;
}

std::optional<RestoreReport> LegacyRestoreRecords::FindEarlierPoint() const {
  const Attributes* record =
      request_.restarts ? nullptr : FindRecord(FormatSelector(request_), "", request_.prefix);
  RestoreReport point{GetAttribute(record, "revision")};
  return absl::SimpleAtoi(GetAttribute(record, "expiry_time_ms"), &point.expiry_time_ms)
             ? std::optional(point)
             : std::nullopt;
}

std::optional<std::string> LegacyRestoreRecords::FindProcessedName(
    const std::string& selector, const std::string& revision,
    const std::vector<std::string>& names) const {
  std::string last_name = FindLastName(selector, revision, "");
  std::string_view previous_name;
  for (const std::string_view name : names) {
    const size_t common_size = std::ranges::mismatch(name, previous_name).in1 - name.begin();
    for (size_t size = common_size + 1; size <= name.size(); ++size) {
      last_name = std::max(last_name, FindLastName(selector, revision, name.substr(0, size)));
    }
    if (name <= last_name) {
      return std::string(name);
    }
    previous_name = name;
  }
  return std::nullopt;
}

std::string LegacyRestoreRecords::FindLastName(const std::string& selector,
                                               const std::string& revision,
                                               std::string_view prefix) const {
  std::string last_name;
  for (const std::string& start_after : std::set<std::string>{"", request_.start_after}) {
    const std::string stored_revision =
        GetAttribute(FindRecord(selector, start_after, prefix), "revision");
    for (const std::string* state : {&revision, &stored_revision}) {
      const Attributes* record = FindRecord(*state, start_after, prefix);
      last_name = std::max(last_name, GetAttribute(record, "is_finished") == "true"
                                          ? std::string(prefix) + '\xff'  // UTF-8 has no such byte.
                                          : GetAttribute(record, "last_name"));
    }
  }
  return last_name;
}

const Attributes* LegacyRestoreRecords::FindRecord(std::string_view state,
                                                   std::string_view start_after,
                                                   std::string_view prefix) const {
  if (state.empty()) {
    return nullptr;
  }
  std::string input;
  for (const std::string_view field :
       {state, start_after, std::string_view(pool_id_), std::string_view(request_.namespace_name),
        std::string_view(request_.to_namespace), prefix}) {
    fmt::format_to(std::back_inserter(input), "{}:{}", field.size(), field);
  }
  const auto record = records_->find(EncodeHex(ViewBytes(ComputeSha256(input))));
  return record == records_->end() ? nullptr : &record->second;
}

}  // namespace deed

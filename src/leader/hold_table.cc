#include "leader/hold_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace deed {
namespace {

Status MakeEndedError(const ObjectId& object) {
  return MakeError(StatusCode::kNotFound, "the hold on {} ended with its log or an erasure",
                   object.ToKey());
}

}  // namespace

class HoldTable::Entry final : public Hold {
 public:
  Entry(HoldTable& table, ObjectId object, Epoch pin)
      : object(std::move(object)), pin(pin), table_(table), id_(table.next_entry_id_++) {
    table_.entries_.emplace(id_, this);
  }
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  ~Entry() override {
    table_.Revoke(*this);
    table_.entries_.erase(id_);
  }

  const ObjectId object;
  Epoch pin;
  bool is_logged = false;  // In the current log.
  bool is_lost = false;
  bool is_revoked = false;

 private:
  HoldTable& table_;
  const uint64_t id_;
};

void HoldTable::SetLeader(SessionPointer session) {
  session_ = std::move(session);
  for (const auto& [id, entry] : entries_) {
    entry->is_logged = false;
    if (session_ == nullptr || entry->is_lost || entry->pin >= session_->min_epoch()) {
      continue;
    }
    if (entry->object.GetGeneration() + 1 >= session_->min_epoch()) {
      entry->pin = session_->min_epoch();  // S17b
    } else {
      runtime_.Count<"node.holds_lost">();
      entry->is_lost = true;
    }
  }
}

std::unique_ptr<Hold> HoldTable::TryHold(const ObjectId& object, Epoch pin) {
  if (session_ == nullptr || pin < session_->min_epoch()) {
    return nullptr;
  }
  return std::make_unique<Entry>(*this, object, pin);
}

void HoldTable::LogHoldsBelow(Epoch epoch) {
  for (const auto& [id, entry] : entries_) {
    if (entry->pin < epoch) {
      Log(*entry);
    }
  }
}

Task<Status> HoldTable::Renew(const std::vector<Hold*>& holds, Epoch pin, TimePoint deadline) {
  std::vector<Entry*> old_entries;
  for (Hold* hold : holds) {
    auto* entry = static_cast<Entry*>(hold);
    if (entry->is_lost) {
      co_return MakeEndedError(entry->object);
    }
    if (entry->pin < pin) {
      old_entries.push_back(entry);
    }
  }
  if (old_entries.empty()) {
    co_return Status();
  }
  const SessionPointer session = session_;
  if (session == nullptr) {
    co_return MakeError(StatusCode::kUnavailable, "the node has no open log");
  }
  runtime_.Count<"node.hold_renewals">();
  for (Entry* entry : old_entries) {
    Log(*entry);
  }
  LogWriter& writer = session->writer();
  DEED_CO_RETURN_IF_ERROR(
      co_await writer.WaitUntilEffective(writer.GetAppendedPosition(), deadline));
  DEED_CO_RETURN_IF_ERROR(co_await session->head().ProveOpen(deadline));
  for (Entry* entry : old_entries) {
    // The proof does not cover a hold that was revoked meanwhile.
    if (entry->is_revoked) {
      co_return MakeEndedError(entry->object);
    }
    entry->pin = std::max(entry->pin, pin);
  }
  co_return Status();
}

void HoldTable::Revoke(Hold& hold) {
  auto& entry = static_cast<Entry&>(hold);
  if (!std::exchange(entry.is_revoked, true)) {
    // A delta of zero tells the collector about an object that may never be committed.
    AppendDelta(entry.object, std::exchange(entry.is_logged, false) ? -1 : 0);
    entry.is_lost = true;
  }
}

bool HoldTable::IsErased(uint64_t request_number, Epoch epoch) const {
  return erasure_request_number_ >= request_number &&
         std::ranges::none_of(std::views::values(entries_), [epoch](const Entry* entry) {
           return !entry->is_lost && entry->object.kind() == ObjectId::Kind::kPack &&
                  entry->object.GetGeneration() < epoch;
         });
}

void HoldTable::Log(Entry& entry) {
  if (!entry.is_logged && !entry.is_lost) {
    DEED_CHECK(entry.pin >= session_->min_epoch());
    runtime_.Count<"node.holds_logged">();
    entry.is_logged = true;
    AppendDelta(entry.object, 1);
  }
}

void HoldTable::AppendDelta(const ObjectId& object, int64_t count) {
  if (session_ != nullptr) {
    pb::ReferenceDelta delta;
    delta.set_object_id(object.encoded());
    delta.set_count(count);
    delta.set_has_add(count > 0);
    session_->writer().AppendHoldDelta(std::move(delta));
  }
}

}  // namespace deed

#include "feed/audit_log_reader.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "catalog/token_codec.h"
#include "feed/event_builder.h"
#include "feed/event_merger.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"
#include "runtime/offload.h"

namespace deed {
namespace {

constexpr size_t kMaxLogShardsInFlight = 16;

std::vector<int> FindUnfinishedShards(const pb::LogToken& token) {
  std::vector<int> numbers;
  for (int number = 0; number < token.shards_size(); ++number) {
    if (token.shards(number).index() < token.shards(number).end_index()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

// Keeps the first event, and further ones within `max_bytes`.
void TruncateBatch(size_t max_bytes, RetainedEvents& batch) {
  size_t size_bytes = 0;
  for (auto event = batch.events.begin(); event != batch.events.end(); ++event) {
    size_bytes += GetEventBytes(*event);
    if (size_bytes > max_bytes && event != batch.events.begin()) {
      batch.end_index = event->position().index() - 1;
      batch.events.erase(event, batch.events.end());
      return;
    }
  }
}

Result<std::vector<ChangeEntry>> DecodeLogEntries(const std::vector<pb::FeedEvent>& events,
                                                  bool includes_attributes) {
  std::vector<ChangeEntry> entries;
  for (const pb::FeedEvent& event : events) {
    if (event.parts().empty() && !event.is_omitted() && !event.has_dropped_prefix()) {
      continue;
    }
    DEED_ASSIGN_OR_RETURN(ChangeEntry entry, DecodeEvent(event, includes_attributes));
    entry.are_parts_omitted = IsEventIncomplete(event, includes_attributes);
    if (entry.are_parts_omitted) {
      entry.added.clear();
      entry.removed.clear();
    }
    if (event.has_dropped_prefix() && !IsUnlistedTransfer(event)) {
      entry.dropped_prefix = event.dropped_prefix();
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace

Task<Result<ChangePage>> AuditLogReader::ReadLog(ChangeRequest request, TimePoint deadline,
                                                 MemoryReservation* memory) {
  const TokenCodec codec(pool_id_, request.namespace_name);
  pb::LogToken token;
  if (request.after.empty()) {  // The log ends at these positions, however fast it grows.
    DEED_CO_ASSIGN_OR_RETURN(const ShardDrops current,
                             co_await revisions_.ReadDrops(request.namespace_name, deadline));
    for (const uint64_t index : current.fence.indexes()) {
      token.add_shards()->set_end_index(index);
    }
  } else {
    DEED_CO_ASSIGN_OR_RETURN(token, codec.DecodeLogToken(request.after));
  }
  ChangePage page;
  while (page.changes.empty() && !FindUnfinishedShards(token).empty()) {
    std::optional<MemoryReservation> event_memory;
    if (memory != nullptr) {
      memory->SetSize(0);
      DEED_CO_RETURN_IF_ERROR(
          co_await event_memory.emplace(memory->account())
              .Resize(runtime_, MemoryClass::kRead, tuning_.max_event_bytes, deadline));
    }
    DEED_CO_ASSIGN_OR_RETURN(std::vector<pb::FeedEvent> events,
                             co_await ReadNextEvents(request.namespace_name, token, deadline));
    if (memory != nullptr) {
      size_t size_bytes = 0;
      for (const pb::FeedEvent& event : events) {
        size_bytes += kDecodedEventBytesFactor * GetEventBytes(event);
      }
      DEED_CO_RETURN_IF_ERROR(
          co_await memory->Resize(runtime_, MemoryClass::kBulkReply, size_bytes, deadline));
    }
    auto decode = [events = std::move(events), includes_attributes = request.include_attributes] {
      return DecodeLogEntries(events, includes_attributes);
    };
    DEED_CO_ASSIGN_OR_RETURN(page.changes, co_await RunOnWorker(runtime_, std::move(decode)));
  }
  page.revision = codec.EncodeLogToken(token);
  co_return page;
}

Task<Result<std::vector<pb::FeedEvent>>> AuditLogReader::ReadNextEvents(
    const std::string& namespace_name, pb::LogToken& token, TimePoint deadline) {
  const std::vector<int> numbers = FindUnfinishedShards(token);
  const auto segment_count =
      std::max(tuning_.batch_segment_count / static_cast<uint32_t>(numbers.size()), uint32_t{2});
  std::vector<RetainedEvents> batches(numbers.size());
  const auto read = [&](size_t index) -> Task<Status> {
    const pb::LogToken::Shard& shard = token.shards(numbers[index]);
    DEED_CO_ASSIGN_OR_RETURN(
        batches[index], co_await history_.ReadRetainedEvents(
                            ShardId(GetShardName(namespace_name, numbers[index])), shard.index(),
                            shard.end_index(), segment_count, deadline));
    // A page of this size fits in the node's memory limit.
    TruncateBatch(tuning_.max_event_bytes / numbers.size(), batches[index]);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, numbers.size(), kMaxLogShardsInFlight, read));
  // Later events wait for the next page, since another shard may have earlier ones that are unread.
  uint64_t max_time_ms = UINT64_MAX;
  for (size_t index = 0; index < batches.size(); ++index) {
    if (batches[index].end_index < token.shards(numbers[index]).end_index()) {
      const auto latest =
          std::ranges::max_element(batches[index].events, {}, &pb::FeedEvent::time_ms);
      max_time_ms = std::min(max_time_ms, batches[index].events.empty() ? 0 : latest->time_ms());
    }
  }
  std::vector<pb::FeedEvent> events;
  for (size_t index = 0; index < batches.size(); ++index) {
    uint64_t end_index = batches[index].end_index;
    for (pb::FeedEvent& event : batches[index].events) {
      if (event.time_ms() > max_time_ms) {
        end_index = event.position().index() - 1;
        break;
      }
      events.push_back(std::move(event));
    }
    token.mutable_shards(numbers[index])->set_index(end_index);
  }
  if (numbers.size() > 1) {  // The order of one shard is exact, whatever its clocks have shown.
    std::ranges::sort(events, {}, [](const pb::FeedEvent& event) {
      return std::pair(event.time_ms(), event.position().index());
    });
  }
  co_return events;
}

}  // namespace deed

#include "feed/change_reader.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "base/names.h"
#include "catalog/token_codec.h"
#include "feed/event_builder.h"
#include "feed/event_merger.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"
#include "runtime/offload.h"

namespace deed {
namespace {

// Even a timeout of zero allows reads of the store for this long.
constexpr Duration kReadMargin = 2s;
constexpr size_t kMaxShardsInFlight = 16;
constexpr size_t kMinOffloadedBytes = size_t{256} << 10;
// An estimate for the memory budget.
constexpr size_t kEventBytesPerSegment = size_t{1} << 20;
// Bounds the events that wait for the other shares of their transactions.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

size_t CountBytes(const std::vector<EventList>& lists) {
  size_t size_bytes = 0;
  for (const EventList& events : lists) {
    for (const EventPointer& event : events) {
      size_bytes += GetEventBytes(*event);
    }
  }
  return size_bytes;
}

bool StartsWithMove(const EventList& events) {
  return !events.empty() && events.front()->has_move_target();
}

// Returns an event that only advances its shard to the position of `event`.
EventPointer CreateEmptyEvent(const pb::FeedEvent& event) {
  const auto empty = std::make_shared<pb::FeedEvent>();
  *empty->mutable_position() = event.position();
  empty->set_try_id(event.try_id());
  return empty;
}

}  // namespace

// The state of one call. `revision_`, `streams_` and `queues_` have one entry for each shard.
class ChangeReader::Call {
 public:
  Call(ChangeReader& reader, const ChangeRequest& request, TimePoint deadline,
       MemoryReservation* memory)
      : reader_(reader),
        namespace_name_(request.namespace_name),
        includes_attributes_(request.include_attributes),
        deadline_(deadline),
        memory_(memory) {}

  // Returns the first changes after `revision`, and advances it.
  Task<Result<std::vector<ChangeEntry>>> Run(pb::RevisionToken& revision) {
    DEED_CO_RETURN_IF_ERROR(Subscribe(revision));
    while (true) {
      const bool is_overdue = runtime_.GetTime() >= deadline_;
      DEED_CO_ASSIGN_OR_RETURN(const bool has_loaded, co_await LoadEvents(is_overdue));
      DEED_CO_ASSIGN_OR_RETURN(std::vector<ChangeEntry> entries, co_await TakeEntries());
      if (entries.empty() && memory_ != nullptr) {  // A long wait holds no memory.
        memory_->SetSize(0);
        history_memory_.reset();
      }
      const bool is_exhausted =
          is_overdue && !has_loaded && !std::ranges::all_of(queues_, StartsWithMove);
      if (!entries.empty() || (is_exhausted && !MayWithholdChanges())) {
        if (included_shares_.empty()) {
          // Without entries, the new positions have the parts of the caller's revision.
          revision_.set_is_unordered(revision_.shards_size() > 1 &&
                                     (revision.is_unordered() || !entries.empty()));
          revision = revision_;
        }
        co_return entries;
      }
      if (std::ranges::all_of(queues_, StartsWithMove)) {
        DEED_CO_RETURN_IF_ERROR(co_await EnterGeneration(queues_.front().front()->move_target()));
      } else if (CountBytes(queues_) > kMaxQueuedBytes) {
        co_return MakeFeedExpiredError(streams_.front()->id(), "is too far behind in some shards");
      } else if (is_exhausted) {
        DEED_CO_RETURN_IF_ERROR(co_await WaitForShares());
      } else if (!has_loaded) {
        co_await WaitForStreams(deadline_);
      }
    }
  }

 private:
  Status Subscribe(const pb::RevisionToken& revision) {
    *revision_.mutable_shards() = revision.shards();
    streams_.clear();
    queues_.assign(revision.shards_size(), {});
    ResetChecks();
    for (pb::RevisionToken::Shard& shard : *revision_.mutable_shards()) {
      if (shard.has_memory_resolution()) {
        runtime_.Count<"feed.memory_resolutions">();
        for (const uint64_t try_id : shard.memory_resolution().try_ids()) {
          included_shares_.emplace(streams_.size(), try_id);
        }
        *shard.mutable_position() = shard.memory_resolution().stored_position();
        shard.clear_memory_resolution();
      }
      DEED_ASSIGN_OR_RETURN(Subscription stream,
                            reader_.streams_.Subscribe(GetShardId(shard.id()), shard.position()));
      streams_.push_back(std::move(stream));
    }
    return {};
  }

  void ResetChecks() {
    is_checked_.assign(queues_.size(), false);
    has_pending_move_ = false;
  }

  // S63: an acknowledged change may follow a transaction that some of its shards lack.
  bool MayWithholdChanges() const {
    return has_pending_move_ || std::ranges::any_of(queues_, [this](const EventList& events) {
             return events.size() > (included_shares_.empty() ? 1 : 0) || StartsWithMove(events);
           });
  }

  Task<Status> WaitForShares() {
    const TimePoint deadline = deadline_ + kReadMargin;
    co_await WaitForStreams(
        std::min(deadline, runtime_.GetTime() + reader_.tuning_.heartbeat_interval));
    ResetChecks();
    co_return runtime_.GetTime() < deadline
        ? Status()
        : MakeError(StatusCode::kUnavailable,
                    "the next changes of namespace {} wait for a transaction that only some of "
                    "its shards have applied",
                    QuoteText(namespace_name_));
  }

  ShardId GetShardId(uint64_t number) const {
    return ShardId(GetShardName(namespace_name_, number));
  }

  const pb::ShardPosition& GetLoadedPosition(size_t index) const {
    return queues_[index].empty() ? revision_.shards(static_cast<int>(index)).position()
                                  : queues_[index].back()->position();
  }

  // The events after a move belong to a later generation.
  bool NeedsEvents(size_t index) const {
    return std::ranges::none_of(queues_[index], &pb::FeedEvent::has_move_target);
  }

  bool HasNews(size_t index) const {
    return NeedsEvents(index) && streams_[index]->buffer().HasNewsAfter(GetLoadedPosition(index));
  }

  // Returns true if any shard had further events.
  Task<Result<bool>> LoadEvents(bool is_overdue) {
    bool has_loaded = false;
    std::vector<size_t> history_indexes;
    for (size_t index = 0; index < queues_.size(); ++index) {
      const EventBuffer& buffer = streams_[index]->buffer();
      const pb::ShardPosition& position = GetLoadedPosition(index);
      if (is_overdue && is_checked_[index]) {
        continue;
      }
      if (HasNews(index) && buffer.GetCoverage(position) == pb::FollowReply::COVERED) {
        const EventList events = buffer.GetEventsAfter(position, reader_.tuning_.batch_bytes);
        queues_[index].insert(queues_[index].end(), events.begin(), events.end());
        has_loaded = true;
      } else if (HasNews(index) || (is_overdue && NeedsEvents(index) && !IsStreamCurrent(index))) {
        history_indexes.push_back(index);
      }
    }
    if (has_loaded && history_indexes.empty()) {
      co_return true;
    }
    DEED_CO_RETURN_IF_ERROR(co_await LoadHistory(history_indexes, is_overdue));
    co_return has_loaded || !history_indexes.empty();
  }

  // S63: otherwise only the shard itself shows that it has no change.
  bool IsStreamCurrent(size_t index) const {
    const Subscription& stream = streams_[index];
    return stream->confirmation_time() > start_time_ &&
           IsSamePosition(GetLoadedPosition(index), stream->buffer().end());
  }

  Task<Status> LoadHistory(const std::vector<size_t>& indexes, bool is_overdue) {
    const TimePoint deadline = deadline_ + kReadMargin;
    std::vector<pb::HistoryReply> histories(queues_.size());
    uint64_t size_bytes = 0;
    const auto find = [&](size_t position) -> Task<Status> {
      const size_t index = indexes[position];
      DEED_CO_ASSIGN_OR_RETURN(histories[index],
                               co_await reader_.history_.FindSegments(
                                   streams_[index]->id(), GetLoadedPosition(index), deadline));
      size_bytes += std::min<uint64_t>(histories[index].slots_size() * kEventBytesPerSegment,
                                       reader_.tuning_.max_event_bytes);
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, indexes.size(), kMaxShardsInFlight, find));
    // Unlike the events of a stream, these are the call's own.
    if (memory_ != nullptr && size_bytes > 0 && !history_memory_) {
      DEED_CO_RETURN_IF_ERROR(co_await history_memory_.emplace(memory_->account())
                                  .Resize(runtime_, MemoryClass::kRead, size_bytes, deadline));
    }
    const auto read = [&](size_t position) -> Task<Status> {
      const size_t index = indexes[position];
      pb::HistoryReply& history = histories[index];
      DEED_CO_ASSIGN_OR_RETURN(
          const EventList events,
          co_await reader_.history_.ReadEvents(streams_[index]->id(), GetLoadedPosition(index),
                                               history, deadline));
      queues_[index].insert(queues_[index].end(), events.begin(), events.end());
      is_checked_[index] = is_overdue && history.end_index() == history.position().index();
      has_pending_move_ = has_pending_move_ || (is_overdue && history.has_pending_move());
      co_return Status();
    };
    co_return co_await RunInParallel(runtime_, indexes.size(), kMaxShardsInFlight, read);
  }

  // S62: empties the events of `included_shares_`. Returns false unless the whole transactions in
  // `queues_` have them all, since no earlier position of the logs has the caller's parts.
  bool SkipIncludedShares() {
    for (size_t index = 0; index < queues_.size(); ++index) {
      for (EventPointer& event : queues_[index]) {
        if (included_shares_.contains({index, event->try_id()})) {
          event = CreateEmptyEvent(*event);
        }
      }
    }
    std::vector<EventList> queues = queues_;
    const std::vector<EventList> prefixes = TakeWholeTransactions(queues);
    const bool are_all_resolved = std::ranges::all_of(included_shares_, [&](const auto& share) {
      return std::ranges::count(prefixes[share.first], share.second, &pb::FeedEvent::try_id) > 0;
    });
    if (are_all_resolved) {
      included_shares_.clear();
    }
    return are_all_resolved;
  }

  Task<Result<std::vector<ChangeEntry>>> TakeEntries() {
    if (!included_shares_.empty() && !SkipIncludedShares()) {
      co_return std::vector<ChangeEntry>();
    }
    std::vector<EventList> prefixes = TakeWholeTransactions(queues_);
    for (size_t index = 0; index < prefixes.size(); ++index) {
      if (std::ranges::any_of(prefixes[index], [this](const EventPointer& event) {
            return IsEventIncomplete(*event, includes_attributes_);
          })) {
        runtime_.Count<"feed.omitted_events">();
        co_return MakeFeedExpiredError(streams_[index]->id(),
                                       "precedes a transaction that is too large for the feed");
      }
      if (!prefixes[index].empty()) {
        *revision_.mutable_shards(static_cast<int>(index))->mutable_position() =
            prefixes[index].back()->position();
      }
    }
    const size_t size_bytes = CountBytes(prefixes);
    if (memory_ != nullptr && size_bytes > 0) {
      const Status status =
          co_await memory_->Resize(runtime_, MemoryClass::kBulkReply,
                                   kDecodedEventBytesFactor * size_bytes, deadline_ + kReadMargin);
      // A subscriber recovers from kExpired with a listing, and would repeat any other call
      // forever.
      DEED_CO_RETURN_IF_ERROR(
          status.code() == StatusCode::kTooLarge
              ? MakeFeedExpiredError(streams_.front()->id(),
                                     "precedes more changes than the node's memory limit permits")
              : status);
    }
    const bool is_large = size_bytes >= kMinOffloadedBytes;
    auto merge = [prefixes = std::move(prefixes), includes_attributes = includes_attributes_] {
      return MergeEvents(prefixes, includes_attributes);
    };
    co_return co_await RunOnWorkerIf(is_large, runtime_, std::move(merge));
  }

  // S62: all old shards are at the move, and each new shard continues after it.
  Task<Status> EnterGeneration(pb::MoveTarget target) {
    runtime_.Count<"feed.generations_entered">();
    pb::RevisionToken revision;
    for (uint32_t index = 0; index < target.shard_count(); ++index) {
      revision.add_shards()->set_id(target.first_shard_number() + index);
    }
    const auto find = [&](size_t index) -> Task<Status> {
      pb::RevisionToken::Shard& shard = *revision.mutable_shards(static_cast<int>(index));
      const uint64_t min_index = shard.id() == 0 ? target.min_root_index() : target.min_index();
      DEED_CO_ASSIGN_OR_RETURN(*shard.mutable_position(),
                               co_await reader_.history_.WaitForPosition(
                                   GetShardId(shard.id()), AdvanceIndex(shard.id(), min_index),
                                   deadline_ + kReadMargin));
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, revision.shards_size(), kMaxShardsInFlight, find));
    co_return Subscribe(revision);
  }

  Task<> WaitForStreams(TimePoint deadline) {
    const Future<bool> has_news;
    TaskScope waits(runtime_);
    for (size_t index = 0; index < streams_.size(); ++index) {
      waits.Spawn(
          SetFuture(streams_[index]->changed().WaitUntil([this, index] { return HasNews(index); }),
                    has_news));
    }
    co_await has_news.Wait(deadline);
  }

  ChangeReader& reader_;
  Runtime& runtime_ = reader_.runtime_;
  const std::string& namespace_name_;
  const bool includes_attributes_;
  const TimePoint start_time_ = runtime_.GetTime();
  const TimePoint deadline_;
  MemoryReservation* const memory_;
  std::optional<MemoryReservation> history_memory_;
  pb::RevisionToken revision_;  // Before the queued events.
  std::vector<Subscription> streams_;
  std::vector<EventList> queues_;
  // The shares that the caller's revision includes and `revision_` does not, as the index of the
  // shard and the try id (S42).
  std::set<std::pair<size_t, uint64_t>> included_shares_;
  std::vector<bool> is_checked_;   // The queue has reached a position from after the deadline.
  bool has_pending_move_ = false;  // At one of those positions.
};

Task<Result<ChangePage>> ChangeReader::ReadChanges(ChangeRequest request, TimePoint deadline,
                                                   MemoryReservation* memory) {
  const std::string& namespace_name = request.namespace_name;
  std::string& after = request.after;
  if (after.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPage page,
        co_await lister_.ListPage(namespace_name, {.limit = 1}, deadline + kReadMargin));
    after = page.revision;
  }
  const TokenCodec codec(pool_id_, namespace_name);
  DEED_CO_ASSIGN_OR_RETURN(pb::RevisionToken revision, codec.DecodeRevision("after", after));
  if (!revision.prefix().empty()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "after is the revision of a restore, which has no position in the feed");
  }
  Call call(*this, request, deadline, memory);
  ChangePage page;
  DEED_CO_ASSIGN_OR_RETURN(page.changes, co_await call.Run(revision));
  runtime_.Count<"feed.changes_delivered">(page.changes.size());
  page.is_in_commit_order = revision.shards_size() == 1;
  page.revision = codec.EncodeRevision(revision);
  co_return page;
}

}  // namespace deed

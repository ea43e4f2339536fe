#include "replica/receipt_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <type_traits>
#include <utility>

#include "attempt/reader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentRunCount = 32;
// These bound the bytes and the requests of all searches of a node.
constexpr uint64_t kMaxReadBytes = uint64_t{32} << 20;
constexpr uint64_t kMinReadCostBytes = uint64_t{256} << 10;
constexpr size_t kEntryOverheadBytes = 400;

Task<Status> ReadRunRange(PoolAccess& pool, const pb::ReceiptRun& run, RunRange range,
                          std::function<Status(std::string_view)> decode, TimePoint deadline) {
  pool.runtime.Count<"node.receipt_reads">();
  GetRequest request{.key = GetRunKey(run),
                     .range = ByteRange{run.span().offset() + range.offset, range.size},
                     .traffic_class = TrafficClass::kBulk};
  const auto verify = [&](const GetReply& reply) { return decode(std::string(reply.body)); };
  co_return (co_await ReadVerified(pool, std::move(request), verify, deadline)).status();
}

}  // namespace

Task<Result<std::vector<ReceiptBlockPointer>>> ReadReceiptRun(PoolAccess& pool,
                                                              const pb::ReceiptRun& run,
                                                              TimePoint deadline) {
  std::vector<ReceiptBlockPointer> blocks;
  const auto decode = [&](std::string_view bytes) -> Status {
    DEED_ASSIGN_OR_RETURN(blocks, DecodeReceiptRun(run, bytes));
    return {};
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ReadRunRange(pool, run, {.size = run.span().size()}, decode, deadline));
  co_return blocks;
}

ReceiptReader::ReceiptReader(PoolAccess& pool, size_t cache_bytes)
    : pool_(pool), cache_bytes_(cache_bytes), read_bytes_(kMaxReadBytes), reads_(pool.runtime) {}

Task<Status> ReceiptReader::ReadPendingRuns(OutcomeSearch& search, TimePoint deadline) {
  const auto search_run = [&](size_t index) -> Task<Status> {
    const ReceiptRunPointer& run = search.pending_runs()[index];
    const Status status = co_await SearchRun(run, search, deadline);
    if (status.code() != StatusCode::kMissingObject) {
      co_return status;
    }
    pool_.runtime.Count<"node.receipt_runs_missed">();
    search.RecordMissingRun(*run);
    co_return Status();
  };
  co_return co_await RunInParallel(pool_.runtime, search.pending_runs().size(), kConcurrentRunCount,
                                   search_run);
}

void ReceiptReader::InsertIndex(const pb::ReceiptRun& run, const Cord& pack_payload) {
  const RunRange range = GetIndexRange(run);
  const std::string bytes(pack_payload.Subcord(run.span().offset() + range.offset, range.size));
  auto index = std::make_shared<pb::ReceiptRunIndex>();
  DEED_CHECK(DecodeRunRange(run, bytes, *index).ok());
  Insert(GetKey<pb::ReceiptRunIndex>(run, range), std::move(index), range.size);
}

template <typename Message>
ReceiptReader::Key ReceiptReader::GetKey(const pb::ReceiptRun& run, const RunRange& range) {
  return {run.span().object_id(), run.span().offset() + range.offset,
          std::is_same_v<Message, pb::ReceiptRunIndex>};
}

Task<Status> ReceiptReader::SearchRun(ReceiptRunPointer run, OutcomeSearch& search,
                                      TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const auto index, co_await GetMessage<pb::ReceiptRunIndex>(
                                                 run, GetIndexRange(*run), deadline));
  std::shared_ptr<const pb::ReceiptBlock> block;
  if (const std::optional<RunRange> range = FindBlockRange(*run, *index, search.id())) {
    DEED_CO_ASSIGN_OR_RETURN(block, co_await GetMessage<pb::ReceiptBlock>(run, *range, deadline));
  }
  co_return search.RecordBlock(*run, block.get());
}

template <typename Message>
Task<Result<std::shared_ptr<const Message>>> ReceiptReader::GetMessage(ReceiptRunPointer run,
                                                                       RunRange range,
                                                                       TimePoint deadline) {
  const Key key = GetKey<Message>(*run, range);
  if (const auto entry = entries_by_key_.find(key); entry != entries_by_key_.end()) {
    entries_.splice(entries_.begin(), entries_, entry->second);
    co_return std::static_pointer_cast<const Message>(entry->second->message);
  }
  if (!pending_reads_.contains(key)) {
    pending_reads_.emplace(key, SpawnFuture(reads_, ReadAndCache<Message>(run, range, deadline)));
  }
  const Future<Result<MessagePointer>> read = pending_reads_.at(key);
  if (!co_await read.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while reading receipts from {}",
                        GetRunKey(*run));
  }
  DEED_CO_RETURN_IF_ERROR(read.Get().status());
  co_return std::static_pointer_cast<const Message>(*read.Get());
}

template <typename Message>
Task<Result<ReceiptReader::MessagePointer>> ReceiptReader::ReadAndCache(ReceiptRunPointer run,
                                                                        RunRange range,
                                                                        TimePoint deadline) {
  const Key key = GetKey<Message>(*run, range);
  const absl::Cleanup end_read = [&] { pending_reads_.erase(key); };
  const auto permit =
      co_await read_bytes_.Acquire(std::max(range.size, kMinReadCostBytes), deadline);
  if (!permit) {
    co_return MakeError(StatusCode::kOverloaded, "too many receipts are being read");
  }
  const auto message = std::make_shared<Message>();
  const auto decode = [&](std::string_view bytes) -> Status {
    DEED_RETURN_IF_ERROR(VerifyRunRange(range, bytes));
    return DecodeRunRange(*run, bytes, *message);
  };
  DEED_CO_RETURN_IF_ERROR(co_await ReadRunRange(pool_, *run, range, decode, deadline));
  Insert(key, message, range.size);
  co_return MessagePointer(message);
}

void ReceiptReader::Insert(Key key, MessagePointer message, size_t encoded_bytes) {
  entries_.push_front({key, std::move(message), encoded_bytes + kEntryOverheadBytes});
  DEED_CHECK(entries_by_key_.emplace(std::move(key), entries_.begin()).second);
  cached_bytes_ += entries_.front().size_bytes;
  while (cached_bytes_ > cache_bytes_) {
    cached_bytes_ -= entries_.back().size_bytes;
    entries_by_key_.erase(entries_.back().key);
    entries_.pop_back();
  }
}

}  // namespace deed

#include "gc/run_writer.h"

#include <utility>

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxWritesInFlight = 4;

}  // namespace

Task<Status> RunUploader::Upload(std::vector<BuiltRun> runs, TimePoint deadline) {
  for (BuiltRun& built : runs) {
    co_await writes_.Join(kMaxWritesInFlight - 1);
    DEED_CO_RETURN_IF_ERROR(write_error_);
    *built.run.mutable_object() = CreateObjectName(pool_, round_, built.payload);
    pb::GarbageList& list = *lists_.Add();
    *list.mutable_run() = built.run;
    list.set_object_count(built.count_sum);
    list.set_byte_count(built.size_sum);
    if (is_dry_run_) {
      continue;
    }
    if (cache_ != nullptr) {
      cache_->OfferRun(built.run, built.metadata, built.payload);
    }
    writes_.Spawn(WriteRun(std::move(built), deadline));
  }
  co_return write_error_;
}

Task<Result<GarbageLists>> RunUploader::FinishLists() {
  co_await writes_.Join();
  DEED_CO_RETURN_IF_ERROR(write_error_);
  co_return lists_;
}

Task<Result<pb::Tier>> RunUploader::Finish() {
  DEED_CO_ASSIGN_OR_RETURN(const GarbageLists lists, co_await FinishLists());
  co_return ToTier(lists);
}

Task<> RunUploader::WriteRun(BuiltRun built, TimePoint deadline) {
  ObjectBody body{ObjectKind::kRun, built.metadata.SerializeAsString(),
                  Cord(std::move(built.payload))};
  const Status status =
      co_await WriteCollectorObject(pool_, built.run.object(), std::move(body), deadline);
  if (!status.ok()) {
    write_error_ = status;
  }
}

Task<Status> RunWriter::Add(std::vector<IndexEntry> entries, TimePoint deadline) {
  auto encode = [builder = builder_, entries = std::move(entries)]() mutable {
    for (const IndexEntry& entry : std::exchange(entries, {})) {
      builder->Add(entry);
    }
    return builder->TakeCompletedRuns();
  };
  co_return co_await uploader_.Upload(co_await RunOnWorker(runtime_, std::move(encode)), deadline);
}

Task<Result<GarbageLists>> RunWriter::FinishLists(TimePoint deadline) {
  const auto close = [builder = builder_] {
    builder->CloseRun();
    return builder->TakeCompletedRuns();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await uploader_.Upload(co_await RunOnWorker(runtime_, close), deadline));
  co_return co_await uploader_.FinishLists();
}

Task<Result<pb::Tier>> RunWriter::Finish(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const GarbageLists lists, co_await FinishLists(deadline));
  co_return ToTier(lists);
}

}  // namespace deed

#include "gc/run_writer.h"

#include <utility>

#include "base/errors.h"
#include "gc/index_root.h"
#include "gc/run_cache.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxWritesInFlight = 4;

}  // namespace

RunWriter::RunWriter(PoolAccess& pool, Epoch round, uint32_t level, const IndexTuning& tuning,
                     RunCache* cache)
    : pool_(pool),
      round_(round),
      cache_(cache),
      builder_(std::make_shared<RunBuilder>(tuning, level <= tuning.max_filtered_level)),
      writes_(pool.runtime) {
  tier_.set_level(level);
}

Task<Status> RunWriter::Add(std::vector<IndexEntry> entries, TimePoint deadline) {
  auto encode = [builder = builder_, entries = std::move(entries)]() mutable {
    for (const IndexEntry& entry : std::exchange(entries, {})) {
      builder->Add(entry);
    }
    return builder->TakeCompletedRuns();
  };
  co_return co_await StartWrites(co_await RunOnWorker(pool_.runtime, std::move(encode)), deadline);
}

Task<Result<pb::Tier>> RunWriter::Finish(TimePoint deadline) {
  const auto close = [builder = builder_] {
    builder->CloseRun();
    return builder->TakeCompletedRuns();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await StartWrites(co_await RunOnWorker(pool_.runtime, close), deadline));
  co_await writes_.Join();
  DEED_CO_RETURN_IF_ERROR(write_error_);
  co_return tier_;
}

Task<Status> RunWriter::StartWrites(std::vector<BuiltRun> runs, TimePoint deadline) {
  for (BuiltRun& built : runs) {
    co_await writes_.Join(kMaxWritesInFlight - 1);
    DEED_CO_RETURN_IF_ERROR(write_error_);
    *built.run.mutable_object() = CreateObjectName(pool_, round_, built.payload);
    *tier_.add_runs() = built.run;
    if (cache_ != nullptr) {
      cache_->InsertRun(built.run, built.metadata, built.payload);
    }
    writes_.Spawn(WriteRun(std::move(built), deadline));
  }
  co_return write_error_;
}

Task<> RunWriter::WriteRun(BuiltRun built, TimePoint deadline) {
  ObjectBody body{ObjectKind::kRun, built.metadata.SerializeAsString(),
                  Cord(std::move(built.payload))};
  const Status status =
      co_await WriteCollectorObject(pool_, built.run.object(), std::move(body), deadline);
  if (!status.ok()) {
    write_error_ = status;
  }
}

}  // namespace deed

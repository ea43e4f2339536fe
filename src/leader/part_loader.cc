#include "leader/part_loader.h"

#include "base/logging.h"
#include "base/names.h"
#include "replica/replica_loader.h"
#include "runtime/backoff.h"

namespace deed {
namespace {

constexpr Duration kIndexTimeout = 10s;
// More would take the worker threads from the load that makes lookups unnecessary.
constexpr uint64_t kMaxLookupsInFlight = 16;

}  // namespace

PartLoader::PartLoader(PoolAccess& pool, LogTailCache& tails, CompletionHandler on_completion)
    : pool_(pool),
      tails_(tails),
      on_completion_(std::move(on_completion)),
      lookups_(kMaxLookupsInFlight),
      tasks_(pool.runtime) {}

void PartLoader::StartLoad(ShardLeaderPointer shard) {
  pool_.runtime.Count<"node.partial_adoptions">();
  const auto load = std::make_shared<Load>(StoredParts(pool_, shard->replica().summarized_term()));
  loads_[{shard->id(), shard->term()}] = load;
  tasks_.Spawn(RunLoad(std::move(shard), load));
}

Task<> PartLoader::RunLoad(ShardLeaderPointer shard, std::shared_ptr<Load> load) {
  load->index_status.Set(
      co_await load->stored_parts.ReadIndexes(pool_.runtime.GetTime() + kIndexTimeout));
  Backoff backoff(pool_.runtime, 100ms, 30s);
  while (shard->is_partial() && !shard->is_released()) {
    ReplicaLoader loader(pool_, tails_, shard->id());
    loader.SetLastTerm(shard->term() - 1);
    load->error = co_await loader.Refresh(kNoDeadline);
    load->try_ended.NotifyAll();
    if (load->error.ok()) {
      shard->Complete(loader.TakeReplica());
      on_completion_(*shard);
      break;
    }
    if (!IsTransient(load->error.code())) {
      GetLogger().error("cannot load all parts: {}; run `deed repair`", load->error.message());
    }
    co_await backoff.Wait();
  }
  loads_.erase({shard->id(), shard->term()});
  load->try_ended.NotifyAll();
}

Task<Status> PartLoader::LoadNames(ShardLeaderPointer shard,
                                   std::optional<std::vector<std::string>> names,
                                   TimePoint deadline) {
  const auto entry = loads_.find({shard->id(), shard->term()});
  const std::shared_ptr<Load> load = entry == loads_.end() ? nullptr : entry->second;
  const auto has_ended = [&] {
    return !shard->is_partial() || shard->is_released() ||
           (!load->error.ok() && !IsTransient(load->error.code()));
  };
  if (names && !has_ended()) {
    std::erase_if(*names,
                  [&](const std::string& name) { return shard->replica().IsNameKnown(name); });
    if (names->empty()) {
      co_return Status();
    }
    const std::optional<Status> status = co_await load->try_ended.RunUntilNotified(
        LookUpNames(*shard, *load, {names->begin(), names->end()}, deadline));
    if (status && status->ok()) {
      co_return Status();
    }
  }
  if (!has_ended()) {
    pool_.runtime.Count<"node.waits_for_all_parts">();
    co_await load->try_ended.WaitUntil(has_ended, deadline);
  }
  if (!shard->is_partial()) {
    co_return Status();
  }
  co_return load != nullptr && !load->error.ok()
      ? load->error
      : MakeError(StatusCode::kUnavailable, "the leader is still loading namespace {}",
                  QuoteText(shard->namespace_name()));
}

// After an error, only the complete load can answer.
Task<Status> PartLoader::LookUpNames(ShardLeader& shard, Load& load, std::set<std::string> names,
                                     TimePoint deadline) {
  const auto permit = co_await lookups_.Acquire(1, deadline);
  if (!permit || !co_await load.index_status.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout before a lookup");
  }
  DEED_CO_RETURN_IF_ERROR(load.index_status.Get());
  pool_.runtime.Count<"node.name_lookups">();
  DEED_CO_ASSIGN_OR_RETURN(StoredParts::PartsByName parts,
                           co_await load.stored_parts.FindParts(std::move(names), deadline));
  for (auto& [name, part] : parts) {
    DEED_CO_RETURN_IF_ERROR(shard.AddStoredPart(name, std::move(part)));
  }
  co_return Status();
}

}  // namespace deed

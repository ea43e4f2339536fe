#include "routing/operation_preparation.h"

#include <algorithm>
#include <map>
#include <utility>

#include "catalog/used_names.h"
#include "runtime/combinators.h"

namespace deed {

namespace {

// S38: a partial shard plans only with the names that it knows.
bool HasUsedNames(const ShardLeader& shard, const pb::Operation& operation) {
  if (!shard.is_partial()) {
    return true;
  }
  const auto names = GetUsedNames(operation, shard.namespace_name());
  return names && std::ranges::all_of(*names, [&](const std::string& name) {
           return shard.replica().IsNameKnown(name);
         });
}

}  // namespace

Preparation::Preparation(LogSession& session, const pb::Operation& operation)
    : session(session), mutated_names(GetMutatedNamespaces(operation)) {}

Preparation::~Preparation() {
  UnlockAll();
  if (pin_) {
    session.RemovePin(*pin_);
  }
}

void Preparation::Pin(Epoch epoch) {
  if (!pin_) {
    session.AddPin(pin_.emplace(epoch));
  }
}

void Preparation::Lock(ShardLeaderPointer shard) {
  shard->Lock();
  locks_.push_back(std::move(shard));
}

void Preparation::UnlockAll() {
  for (const ShardLeaderPointer& shard : std::exchange(locks_, {})) {
    session.Unlock(*shard);
  }
}

bool Preparation::CollectNamespaces(const pb::Operation& operation) {
  input.namespaces.clear();
  const auto add = [&](const std::string& name) {
    const ShardLeaderPointer shard = session.Find(ShardId(name));
    if (shard == nullptr || !HasUsedNames(*shard, operation)) {
      input.namespaces.clear();
      return false;
    }
    const NamespaceState& state = shard->state();
    input.namespaces.try_emplace(name, shard->term(), session.log(), state.part_table(),
                                 state.last_index());
    return true;
  };
  for (int index = 0; index < operation.mutations_size(); ++index) {
    const pb::Mutation& mutation = operation.mutations(index);
    if (IsCopy(mutation) && !input.copied_parts.contains(index) &&
        !add(mutation.source_namespace())) {
      return false;
    }
  }
  return add(input.home) && std::ranges::all_of(mutated_names, add);
}

Task<Status> Preparation::LoadUsedNames(const pb::Operation& operation, TimePoint deadline) {
  std::set<std::string> namespace_names(mutated_names.begin(), mutated_names.end());
  for (const pb::Mutation& mutation : operation.mutations()) {
    namespace_names.insert(mutation.source_namespace());
  }
  for (const std::string& name : namespace_names) {
    if (ShardLeaderPointer shard = session.Find(ShardId(name)); shard && shard->is_partial()) {
      DEED_CO_RETURN_IF_ERROR(co_await session.part_loader().LoadNames(
          std::move(shard), GetUsedNames(operation, name), deadline));
    }
  }
  co_return Status();
}

OperationPreparer::OperationPreparer(Runtime& runtime, EpochTracker& epochs, PeerClient& peers,
                                     LeaderDirectory& directory, NamespaceReader& reader)
    : runtime_(runtime), epochs_(epochs), peers_(peers), directory_(directory), reader_(reader) {}

Task<Status> OperationPreparer::ReadCopiedParts(Preparation& preparation,
                                                const pb::Operation& operation,
                                                TimePoint deadline) {
  preparation.UnlockAll();
  std::vector<int> indexes;
  // Mutations with one source share one read, so that its manifests are in memory only once.
  std::map<std::pair<std::string_view, std::string_view>, int> first_indexes;
  std::vector<std::pair<int, int>> repeated_indexes;
  for (int index = 0; index < operation.mutations_size(); ++index) {
    const std::string& source = operation.mutations(index).source_namespace();
    if (IsCopy(operation.mutations(index)) && !preparation.input.copied_parts.contains(index) &&
        !preparation.mutated_names.contains(source) &&
        preparation.session.Find(ShardId(source)) == nullptr) {
      const auto [first, is_new] =
          first_indexes.try_emplace({source, operation.mutations(index).source_name()}, index);
      if (is_new) {
        indexes.push_back(index);
      } else {
        repeated_indexes.emplace_back(index, first->second);
      }
    }
  }
  const auto read = [&](size_t position) -> Task<Status> {
    runtime_.Count<"node.remote_copy_sources">();
    preparation.Pin(epochs_.epoch());  // S17d: the read follows the pin.
    const pb::Mutation& mutation = operation.mutations(indexes[position]);
    std::vector<PartPointer>& parts = preparation.input.copied_parts[indexes[position]];
    if (mutation.type() == pb::Mutation::SNAPSHOT) {
      DEED_CO_ASSIGN_OR_RETURN(
          std::optional<std::vector<PartPointer>> source_parts,
          co_await reader_.ReadAllParts(mutation.source_namespace(), deadline));
      if (source_parts) {
        parts = *std::move(source_parts);
      } else {
        preparation.input.unwritten_sources.insert(mutation.source_namespace());
      }
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(PartPointer part,
                             co_await reader_.Resolve(mutation.source_namespace(),
                                                      mutation.source_name(), {}, deadline));
    if (part != nullptr) {
      parts.push_back(std::move(part));
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, indexes.size(), 256, read));
  for (const auto& [index, first_index] : repeated_indexes) {
    preparation.input.copied_parts[index] = preparation.input.copied_parts.at(first_index);
  }
  co_return Status();
}

// S12. Namespaces move only towards higher ranks, so leaders do not take them from each other, and
// a set of namespaces with many such transactions soon needs no more moves.
Task<Status> OperationPreparer::ColocateNamespaces(Preparation& preparation, TimePoint deadline) {
  LogSession& session = preparation.session;
  const std::string& home = preparation.input.home;
  auto goal = LeaderDirectory::Goal::kHigherRank;
  for (auto name = preparation.mutated_names.begin(); name != preparation.mutated_names.end();) {
    if (session.Find(ShardId(home)) == nullptr) {
      break;
    }
    if (ShardLeaderPointer shard = session.Find(ShardId(*name))) {
      if (shard->is_release_requested()) {
        DEED_CO_RETURN_IF_ERROR(co_await session.Release(shard, deadline));
        continue;
      }
      // Locking in sorted order keeps two leaders from waiting for each other.
      preparation.Lock(std::move(shard));
      ++name;
      continue;
    }
    runtime_.Count<"node.namespaces_gathered">();
    DEED_CO_RETURN_IF_ERROR(co_await directory_.Establish(ShardId(*name), goal, deadline));
    const std::optional<Route> route = directory_.FindRoute(ShardId(*name));
    if (route && session.Find(ShardId(*name)) == nullptr &&
        goal == LeaderDirectory::Goal::kHigherRank) {
      preparation.UnlockAll();
      name = preparation.mutated_names.begin();
      if (!co_await OfferNamespace(home, route->address, deadline)) {
        goal = LeaderDirectory::Goal::kLocalLeader;
      }
    }
  }
  co_return Status();
}

Task<bool> OperationPreparer::OfferNamespace(const std::string& name, const std::string& address,
                                             TimePoint deadline) {
  runtime_.Count<"node.homes_offered">();
  PeerRequest request;
  request.message.set_namespace_name(name);
  request.message.set_adopt_by_rank(true);
  const Result<pb::Reply> reply = co_await peers_.Call(address, request, deadline);
  co_return reply.ok() && reply->code() != pb::Reply::FAILED;
}

}  // namespace deed

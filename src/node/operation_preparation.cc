#include "node/operation_preparation.h"

#include <algorithm>
#include <map>
#include <utility>

#include "runtime/combinators.h"

namespace deed {

Preparation::Preparation(Leader& leader, const pb::Operation& operation)
    : leader(leader), mutated_names(GetMutatedNamespaces(operation)) {}

Preparation::~Preparation() {
  UnlockAll();
  if (pin_) {
    leader.active_pins().erase(*pin_);
  }
}

void Preparation::Pin(Epoch epoch) {
  if (!pin_) {
    pin_ = leader.active_pins().insert(epoch);
  }
}

void Preparation::Lock(LedNamespacePointer led) {
  ++led->lock_count;
  locks_.push_back(std::move(led));
}

void Preparation::UnlockAll() {
  for (const LedNamespacePointer& led : std::exchange(locks_, {})) {
    leader.Unlock(*led);
  }
}

bool Preparation::CollectNamespaces(const pb::Operation& operation) {
  input.namespaces.clear();
  const auto add = [&](const std::string& name) {
    const LedNamespacePointer led = leader.Find(name);
    if (led != nullptr) {
      input.namespaces[name] = {led->term, {led, &led->state}};
    }
    return led != nullptr;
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

OperationPreparer::OperationPreparer(NodeContext& context, EpochTracker& epochs, PeerClient& peers,
                                     LeaderDirectory& directory, NamespaceReader& reader)
    : context_(context), epochs_(epochs), peers_(peers), directory_(directory), reader_(reader) {}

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
        !preparation.mutated_names.contains(source) && preparation.leader.Find(source) == nullptr) {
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
    context_.runtime.Count<"node.remote_copy_sources">();
    preparation.Pin(epochs_.epoch());  // S17d: the read follows the pin.
    const pb::Mutation& mutation = operation.mutations(indexes[position]);
    std::vector<PartPointer>& parts = preparation.input.copied_parts[indexes[position]];
    if (mutation.type() == pb::Mutation::SNAPSHOT) {
      DEED_CO_ASSIGN_OR_RETURN(
          parts, co_await reader_.ReadAllParts(mutation.source_namespace(), deadline));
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
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.runtime, indexes.size(), 256, read));
  for (const auto& [index, first_index] : repeated_indexes) {
    preparation.input.copied_parts[index] = preparation.input.copied_parts.at(first_index);
  }
  co_return Status();
}

// S12. Namespaces move only towards higher ranks, so leaders do not take them from each other, and
// a set of namespaces with many such transactions soon needs no more moves.
Task<Status> OperationPreparer::GatherNamespaces(Preparation& preparation, TimePoint deadline) {
  Leader& leader = preparation.leader;
  const std::string& home = preparation.input.home;
  auto goal = LeaderDirectory::Goal::kHigherRank;
  for (auto name = preparation.mutated_names.begin(); name != preparation.mutated_names.end();) {
    if (leader.Find(home) == nullptr) {
      break;
    }
    if (LedNamespacePointer led = leader.Find(*name)) {
      if (led->is_release_requested) {
        DEED_CO_RETURN_IF_ERROR(co_await leader.Release(led, deadline));
        continue;
      }
      // Locking in sorted order keeps two leaders from waiting for each other.
      preparation.Lock(std::move(led));
      ++name;
      continue;
    }
    context_.runtime.Count<"node.namespaces_gathered">();
    DEED_CO_RETURN_IF_ERROR(co_await directory_.Establish(*name, goal, deadline));
    const std::optional<std::string> address = directory_.FindRoute(*name);
    if (address && leader.Find(*name) == nullptr && goal == LeaderDirectory::Goal::kHigherRank) {
      preparation.UnlockAll();
      name = preparation.mutated_names.begin();
      if (!co_await OfferNamespace(home, *address, deadline)) {
        goal = LeaderDirectory::Goal::kLocalLeader;
      }
    }
  }
  co_return Status();
}

Task<bool> OperationPreparer::OfferNamespace(const std::string& name, const std::string& address,
                                             TimePoint deadline) {
  context_.runtime.Count<"node.homes_offered">();
  PeerRequest request;
  request.message.set_namespace_name(name);
  request.message.set_adopt(true);
  request.message.set_adopts_by_rank(true);
  const Result<pb::Reply> reply = co_await peers_.Call(address, request, deadline);
  co_return reply.ok() && reply->code() != pb::Reply::FAILED;
}

}  // namespace deed

#include "sim/restore_race.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "runtime/combinators.h"
#include "service/restore.h"

namespace deed::sim {
namespace {

// A later call for "b" can finish while a call for all names is still among those with "a".
constexpr std::array kRacedNames{"a1", "a2", "a3", "a4", "a5", "a6", "b1", "b2"};
constexpr const char* kNameOfSecondState = "b3";      // It replaces the last of them.
constexpr const char* kStateAttribute = "last_name";  // Of the properties of one of two states.

class RestoreRace {
 public:
  RestoreRace(Context& context, SimNode& node, std::chrono::milliseconds timeout)
      : context_(context), node_(node), timeout_(timeout) {}

  Task<> Run() {
    co_await RunWithDeadline(node_.runtime(), RunCalls(),
                             context_.GetTime() + context_.settings.duration);
    CheckBindings();
    if (has_two_states_) {
      co_await CheckProperties();
    }
  }

 private:
  std::string CreateNamespace() {
    return fmt::format("{}{}", kRestoredNamespacePrefix, context_.restore_count++);
  }

  Task<Result<OperationId>> Commit(std::vector<Mutation> mutations) {
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                             co_await node_.core().Commit({std::move(mutations), {}, timeout_}));
    if (outcome.kind != OutcomeKind::kCommitted) {
      co_return Status(StatusCode::kUnavailable, outcome.message);
    }
    co_return outcome.operation_id;
  }

  // Returns the undo of a drop of the state.
  Task<Result<RestoreRequest>> CreateState(const char* last_name) {
    std::vector<Mutation> puts;
    for (const char* name : kRacedNames) {
      DEED_CO_ASSIGN_OR_RETURN(Upload upload, co_await node_.StageFiles({}));
      puts.emplace_back(Put{source_, name == kRacedNames.back() ? last_name : name, upload});
    }
    if (has_two_states_) {
      puts.emplace_back(SetProperties{.namespace_name = source_,
                                      .properties = {{{kStateAttribute, last_name}}},
                                      .overwrite = true});
    }
    DEED_CO_RETURN_IF_ERROR((co_await Commit(std::move(puts))).status());
    DEED_CO_ASSIGN_OR_RETURN(const OperationId id,
                             co_await Commit({Drop{source_, "", needs_copies_}}));
    co_return RestoreRequest{.namespace_name = source_,
                             .to_namespace = target_,
                             .before = id,
                             .keeps_existing = !has_two_states_,
                             .timeout = timeout_};
  }

  Task<Status> RunCalls() {
    DEED_CO_ASSIGN_OR_RETURN(const RestoreRequest undo, co_await CreateState(kRacedNames.back()));
    calls_.assign(has_two_states_ ? 1 : random_.DrawInteger(1, 4), undo);
    if (has_two_states_) {
      DEED_CO_ASSIGN_OR_RETURN(calls_.emplace_back(), co_await CreateState(kNameOfSecondState));
    }
    for (RestoreRequest& call : calls_) {
      call.prefix = has_two_states_ ? "b" : random_.DrawOneOf({"", "", "", "a", "b", "b"});
      if (calls_.size() == 1 || random_.DrawBool(0.5)) {
        call.call_id = node_.core().CreateOperationId();
        call.restarts = random_.DrawBool(0.2);
      }
    }
    TaskScope writer(node_.runtime());
    if (!has_two_states_) {
      writer.Spawn(calls_.size() > 1 && random_.DrawBool(0.5) ? MergeEachPart()
                                                              : MergeAndDropParts());
    }
    co_return co_await RunInParallel(node_.runtime(), calls_.size(),
                                     has_two_states_ ? 2 : random_.DrawInteger(1, 3),
                                     [this](size_t index) { return RunCall(calls_[index]); });
  }

  // Like a client, it continues after a truncated reply, and repeats an abandoned request.
  // Some calls end after their first request, and leave the rest to another one.
  Task<Status> RunCall(RestoreRequest request) {
    co_await Sleep(node_.runtime(), random_.DrawDuration(1ms, 500ms));
    const int64_t start_ns = context_.reporter.TakeTimestamp();
    const auto stage_part = [this](const Part& /*part*/) -> Task<Result<Upload>> {
      co_await Sleep(node_.runtime(), random_.DrawDuration(10ms, 3s));
      co_return co_await node_.StageFiles({});
    };
    const int max_request_count = calls_.size() > 1 && random_.DrawBool(0.4) ? 1 : 12;
    for (int request_count = 0; request_count < max_request_count; ++request_count) {
      const std::optional<Result<RestoreProgress>> reply = co_await RunWithDeadline(
          node_.runtime(),
          RestoreParts(node_.runtime(), node_.core(), stage_part, request,
                       random_.DrawBool(0.5) ? TimePoint() : kNoDeadline, SourceAccess::kWrite,
                       /*parts_per_transaction=*/random_.DrawInteger(1, 2)),
          random_.DrawBool(0.3) ? context_.GetTime() + random_.DrawDuration(10ms, 2s)
                                : kNoDeadline);
      context_.reporter.Trace("{} restore of prefix '{}' after '{}' to {}: {}", node_.address(),
                              request.prefix, request.start_after, target_,
                              reply ? reply->status().message() : "abandoned");
      if (!reply || IsTransient(reply->code())) {
        continue;
      }
      if (!reply->ok()) {
        CheckFailure(reply->status());
        break;
      }
      if ((*reply)->next_start_after.empty()) {
        CheckSuccess(request, start_ns);
        break;
      }
      request.restarts = false;
      request.start_after = (*reply)->next_start_after;
      if (random_.DrawBool(0.5)) {
        request.before.reset();
        request.revision = (*reply)->report.revision;
      }
    }
    co_return Status();
  }

  // Only an absent name shows that two transactions have processed it.
  Task<> MergeEachPart() {
    while (true) {
      co_await Sleep(node_.runtime(), random_.DrawDuration(5ms, 50ms));
      std::vector<Mutation> renames;
      for (const std::string name : kRacedNames) {
        if (context_.catalog.GetNamespace(target_).parts.contains(name)) {
          renames.emplace_back(Rename{
              target_, name, fmt::format("{}-merge{}", name, context_.reporter.TakeTimestamp())});
        }
      }
      if (!renames.empty()) {
        has_writer_started_ = true;
        std::ignore = co_await Commit(std::move(renames));
      }
    }
  }

  Task<> MergeAndDropParts() {
    for (size_t count = random_.DrawInteger(0, 3); count > 0;) {
      co_await Sleep(node_.runtime(), random_.DrawDuration(5ms, 200ms));
      if (const auto& parts = context_.catalog.GetNamespace(target_).parts; !parts.empty()) {
        const std::string name = random_.DrawElement(parts).first;
        has_writer_started_ = true;
        std::ignore = co_await Commit(
            {random_.DrawBool(0.5)
                 ? Mutation(Rename{target_, name, fmt::format("{}-merge{}", name, count)})
                 : Drop{target_,
                        name.substr(0, has_only_whole_drops_ ? 0 : random_.DrawInteger(1, 2)),
                        random_.DrawBool(0.5)}});
        --count;
      }
    }
  }

  void CheckFailure(const Status& error) {
    const bool may_conflict = has_two_states_ || has_writer_started_ ||
                              std::ranges::any_of(calls_, &RestoreRequest::restarts);
    // CheckedViews checks for how long the state before a drop stays available.
    context_.reporter.Check(error.code() == StatusCode::kExpired ||
                                error.code() == StatusCode::kNotFound ||
                                (error.code() == StatusCode::kPreconditionFailed && may_conflict),
                            "S90: a restore to {} failed with {}: {}", target_,
                            GetCodeName(error.code()), error.message());
  }

  // Returns true if `name` is bound or merged, or was dropped after `start_ns`.
  bool IsRestored(const std::string& name, int64_t start_ns) {
    const auto& states = context_.catalog.GetNamespace(target_).states;
    for (size_t index = states.size(); index-- > 0;) {
      const VersionMap& versions = states[index].versions;
      if (const auto part = versions.lower_bound(name);
          part != versions.end() && part->first.starts_with(name)) {
        return part->first != name || index + 1 == states.size() ||
               states[index + 1].start_ns > start_ns;
      }
    }
    return false;
  }

  void CheckSuccess(const RestoreRequest& request, int64_t start_ns) {
    node_.runtime().Count<"sim.raced_restores">();
    for (const std::string name : kRacedNames) {
      context_.reporter.Check(
          !name.starts_with(request.prefix) || IsRestored(name, start_ns) ||
              (name == kRacedNames.back() && IsRestored(kNameOfSecondState, start_ns)),
          "S101: a restore to {} has succeeded without part {}", target_, name);
    }
  }

  // The parts are read first, since the properties commit with the first of them.
  Task<> CheckProperties() {
    const auto parts = context_.catalog.GetNamespace(target_).parts;
    const Result<VersionedProperties> stored =
        co_await node_.core().GetProperties(target_, node_.runtime().GetTime() + timeout_);
    if (!stored.ok() && stored.code() != StatusCode::kNotFound) {
      co_return;
    }
    for (const std::string name : {kRacedNames.back(), kNameOfSecondState}) {
      context_.reporter.Check(
          !parts.contains(name) ||
              (stored.ok() && stored->properties.attributes == Attributes{{kStateAttribute, name}}),
          "S101: {} has part {} under the properties of another state", target_, name);
    }
  }

  void CheckBindings() {
    const auto& states = context_.catalog.GetNamespace(target_).states;
    std::map<std::string, std::set<std::string>> versions;  // By name.
    for (const NamespaceModel::State& state : states) {
      for (const auto& [name, version] : state.versions) {
        versions[name].insert(version);
      }
    }
    const size_t restart_count = std::ranges::count_if(calls_, &RestoreRequest::restarts);
    for (const auto& [name, bound_versions] : versions) {
      context_.reporter.Check(bound_versions.size() <= std::min(1 + restart_count, calls_.size()),
                              "S90: the restores have bound {}/{} {} times", target_, name,
                              bound_versions.size());
    }
    context_.reporter.Check(
        !versions.contains(kRacedNames.back()) || !versions.contains(kNameOfSecondState),
        "S102: {} has the parts of two states", target_);
    // A sole call has begun before any drop that removes one of its parts. The target is also empty
    // between the two changes of a merge.
    const auto is_refill = [](const NamespaceModel::State& state,
                              const NamespaceModel::State& next) {
      return state.versions.empty() && !next.versions.empty() &&
             !next.versions.begin()->first.contains('-');
    };
    context_.reporter.Check(
        calls_.size() != 1 || !has_only_whole_drops_ ||
            std::adjacent_find(states.begin() + 1, states.end(), is_refill) == states.end(),
        "S101: a restore has bound parts in {} after a drop", target_);
  }

  Context& context_;
  RandomSource& random_ = context_.random;
  SimNode& node_;
  const std::chrono::milliseconds timeout_;
  const std::string source_ = CreateNamespace();
  const std::string target_ = CreateNamespace();
  const bool has_two_states_ = random_.DrawBool(0.25);
  const bool has_only_whole_drops_ = random_.DrawBool(0.5);
  // A slow copy lets other calls pass a transaction between its plan and its commit.
  const bool needs_copies_ =
      context_.settings.GetCommonOptions().collector.retention >= 1s && random_.DrawBool(0.5);
  std::vector<RestoreRequest> calls_;
  bool has_writer_started_ = false;
};

}  // namespace

Task<> RunRestoreRace(Context& context, SimNode& node, std::chrono::milliseconds timeout) {
  RestoreRace race(context, node, timeout);
  co_await race.Run();
}

}  // namespace deed::sim

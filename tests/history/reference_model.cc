#include "reference_model.h"

#include <map>
#include <random>

#include "history_builder.h"

namespace deed::history {
namespace {

using enum MutationType;

struct StoredPart {
  ObservedPart info;
  ContentDigest content;
};

using Namespace = std::map<std::string, StoredPart>;
using State = std::map<std::string, Namespace>;

constexpr int64_t kStepNs = 10;
constexpr std::array<const char*, 3> kNamespaces = {"t", "u", "v"};
constexpr std::array<const char*, 5> kNames = {"a", "a1", "a2", "b", "c"};

class Model {
 public:
  explicit Model(const ModelOptions& options) : options_(options), random_(options.seed) {}

  std::vector<Event> Generate() {
    for (int step = 0; step < options_.step_count; ++step, now_ns_ += kStepNs) {
      const uint64_t choice = Draw(10);
      if (choice < 6) {
        RunOperation();
      } else if (choice < 9) {
        RunResolveAndRead();
      } else {
        RunListing({DrawInterval(),
                    DrawNamespace(),
                    Draw(2) == 0 ? "a" : "",
                    Draw(2) == 0 ? DrawName() : "",
                    {},
                    false},
                   1 + Draw(4));
      }
    }
    now_ns_ += 10 * kStepNs * (options_.max_overlap_steps + 1);
    for (const char* namespace_name : kNamespaces) {
      RunListing(CreateListing({now_ns_, now_ns_}, {}, namespace_name), kNames.size());
    }
    return std::move(events_);
  }

 private:
  uint64_t Draw(uint64_t bound) { return random_() % bound; }
  std::string DrawNamespace() { return kNamespaces[Draw(2) * Draw(kNamespaces.size())]; }
  std::string DrawName() { return kNames[Draw(kNames.size())]; }
  int64_t DrawDelay() {
    return static_cast<int64_t>(Draw(options_.max_overlap_steps * kStepNs + 1));
  }
  Interval DrawInterval() { return {now_ns_ - DrawDelay(), now_ns_ + DrawDelay()}; }

  Mutation DrawMutation() {
    constexpr std::array kTypes = {kPut,    kPut,    kPut,   kPut,    kRemove,
                                   kRename, kRename, kClone, kRequire};
    if (Draw(12) == 0) {
      const MutationType type = Draw(2) == 0 ? kDrop : kSnapshot;
      return {.type = type,
              .namespace_name = DrawNamespace(),
              .name = type == kDrop && Draw(2) == 0 ? DrawName() : "",
              .to_namespace = DrawNamespace()};
    }
    Mutation mutation{.type = kTypes[Draw(kTypes.size())],
                      .namespace_name = DrawNamespace(),
                      .name = DrawName(),
                      .to_namespace = DrawNamespace(),
                      .to_name = DrawName()};
    const auto known = known_versions_.find({mutation.namespace_name, mutation.name});
    if (known != known_versions_.end() && Draw(3) == 0) {
      mutation.if_version = known->second;
    }
    mutation.is_overwrite =
        ((mutation.type == kPut && !mutation.if_version) || mutation.type == kClone) &&
        Draw(3) == 0;
    mutation.ignores_missing = mutation.type == kRemove && Draw(3) == 0;
    mutation.is_derived = mutation.type == kClone && Draw(3) == 0;
    if (mutation.type == kPut || mutation.is_derived) {
      mutation.content = ContentDigest{Draw(20)};
    }
    return mutation;
  }

  std::string Bind(Namespace& parts, const std::string& name, ContentDigest content,
                   const OperationTry& call) {
    parts[name] = {{name, std::to_string(++version_count_), call.server_id, call.operation_id,
                    std::to_string(std::to_underlying(content))},
                   content};
    return parts[name].info.version;
  }

  // Each Apply function returns the reason of a refusal, or an empty string.
  std::string ApplyToNamespace(State& state, const Mutation& mutation, const OperationTry& call) {
    if (mutation.type == kDrop) {
      std::erase_if(state[mutation.namespace_name],
                    [&](const auto& entry) { return entry.first.starts_with(mutation.name); });
    } else if (!state[mutation.to_namespace].empty()) {
      return "already_exists";
    } else {
      for (const auto& [name, part] : state[mutation.namespace_name]) {
        Bind(state[mutation.to_namespace], name, part.content, call);
      }
    }
    return "";
  }

  std::string ApplyToPart(State& state, const Mutation& mutation, OperationTry& call) {
    Namespace& parts = state[mutation.namespace_name];
    const auto source = parts.find(mutation.name);
    if (source == parts.end() && (mutation.type != kPut || mutation.if_version)) {
      return mutation.ignores_missing ? "" : "not_found";
    }
    if (mutation.if_version && mutation.if_version != source->second.info.version) {
      return "version_mismatch";
    }
    const bool is_put = mutation.type == kPut;
    Namespace& destination = is_put ? parts : state[mutation.to_namespace];
    const std::string& name = is_put ? mutation.name : mutation.to_name;
    if (mutation.type != kRemove && mutation.type != kRequire) {
      if (destination.contains(name) && !mutation.is_overwrite &&
          !(is_put && mutation.if_version)) {
        return "already_exists";
      }
      call.versions.push_back(Bind(
          destination, name, mutation.content ? *mutation.content : source->second.content, call));
    }
    if (mutation.type == kRemove || mutation.type == kRename) {
      parts.erase(source);
    }
    return "";
  }

  void Execute(OperationTry& call) {
    State state = state_;
    for (const Mutation& mutation : call.mutations) {
      call.reason = mutation.type == kDrop || mutation.type == kSnapshot
                        ? ApplyToNamespace(state, mutation, call)
                        : ApplyToPart(state, mutation, call);
      if (!call.reason.empty()) {
        call.outcome = Outcome::kRefused;
        call.versions.clear();
        return;
      }
    }
    call.outcome = Outcome::kCommitted;
    state_ = std::move(state);
  }

  void RunOperation() {
    OperationTry call = CreateUnresolved(events_.size(), DrawInterval(), {DrawMutation()});
    call.server_id = fmt::format("s{}", Draw(3));
    while (Draw(4) == 0) {
      call.mutations.push_back(DrawMutation());
    }
    OperationTry timed_out_call = call;
    timed_out_call.interval.end_ns = call.interval.start_ns;
    if (std::cmp_less(Draw(100), options_.unresolved_percent)) {
      events_.emplace_back(timed_out_call);
      if (Draw(2) == 0) {
        Execute(call);
      }
      return;
    }
    Execute(call);
    if (Draw(4) == 0) {  // The outcome comes from another node, after the first try timed out.
      events_.emplace_back(timed_out_call);
      call.server_id = "s3";
      call.interval.start_ns = call.interval.end_ns;
      call.kind = Draw(2) == 0 ? TryKind::kSubmit : TryKind::kWait;
    }
    events_.emplace_back(call);
  }

  void RunResolveAndRead() {
    Resolve resolve{DrawInterval(), DrawNamespace(), DrawName(), std::nullopt};
    const Namespace& parts = state_[resolve.namespace_name];
    const auto part = parts.find(resolve.name);
    std::string& known_version = known_versions_[{resolve.namespace_name, resolve.name}];
    if (!known_version.empty() &&
        (part == parts.end() || part->second.info.version != known_version)) {
      events_.emplace_back(
          Read{DrawInterval(), resolve.namespace_name, resolve.name, known_version, std::nullopt});
    }
    if (part != parts.end()) {
      resolve.part = part->second.info;
      known_version = resolve.part->version;
      events_.emplace_back(Read{DrawInterval(), resolve.namespace_name, resolve.name, known_version,
                                part->second.content});
    }
    events_.emplace_back(resolve);
  }

  void RunListing(Listing listing, size_t limit) {
    for (const auto& [name, part] : state_[listing.namespace_name]) {
      if (name > listing.start_after && name.starts_with(listing.prefix)) {
        listing.is_truncated = listing.parts.size() == limit;
        if (listing.is_truncated) {
          break;
        }
        listing.parts.push_back(part.info);
      }
    }
    events_.emplace_back(listing);
  }

  const ModelOptions options_;
  std::mt19937_64 random_;
  int64_t now_ns_ = 0;
  uint64_t version_count_ = 0;
  State state_;
  std::map<std::pair<std::string, std::string>, std::string> known_versions_;
  std::vector<Event> events_;
};

}  // namespace

std::vector<Event> GenerateLegalHistory(const ModelOptions& options) {
  return Model(options).Generate();
}

}  // namespace deed::history

#include <algorithm>
#include <tuple>

#include "history/checks.h"
#include "history/steps.h"

namespace deed::history {
namespace {

// Finds bindings by namespace and version.
class VersionIndex {
 public:
  explicit VersionIndex(const HistoryIndex& index) : index_(index) {
    for (const BindingId id : index.bindings.GetIds()) {
      const BindingRow& binding = index.bindings[id];
      if (binding.version != kNone<VersionId>) {
        entries_.emplace_back(GetKey(binding.name, binding.version), id);
      }
    }
    std::ranges::sort(entries_);
  }

  BindingId Find(NameId name, VersionId version) const {
    for (const Entry& entry :
         std::ranges::equal_range(entries_, GetKey(name, version), {}, &Entry::first)) {
      if (index_.bindings[entry.second].name == name) {
        return entry.second;
      }
    }
    return kNone<BindingId>;
  }

  void ReportDuplicates(HistoryIndex& index) const {
    for (size_t position = 1; position < entries_.size(); ++position) {
      if (entries_[position - 1].first == entries_[position].first) {
        index.Report(ViolationKind::kReusedVersion, [&] {
          return fmt::format("{}, has the version of {}", index.Describe(entries_[position].second),
                             index.Describe(entries_[position - 1].second));
        });
      }
    }
  }

 private:
  using Key = std::pair<NamespaceId, VersionId>;
  using Entry = std::pair<Key, BindingId>;

  Key GetKey(NameId name, VersionId version) const { return {index_.GetNamespace(name), version}; }

  const HistoryIndex& index_;
  std::vector<Entry> entries_;
};

// Disjoint sets of bindings that must have equal files. A set's root holds what is known of them.
class ContentClasses {
 public:
  explicit ContentClasses(HistoryIndex& index) : index_(index) {
    for (const BindingId id : index.bindings.GetIds()) {
      parents_.Add(id);
    }
  }

  BindingRow& GetRoot(BindingId id) { return index_.bindings[FindRootId(id)]; }

  // Returns false if `content` or `manifest` contradicts what is known of the set of `id`.
  bool Learn(BindingId id, std::optional<ContentDigest> content, ManifestHash manifest) {
    BindingRow& root = GetRoot(id);
    if (!root.content) {
      root.content = content;
    }
    if (root.manifest == ManifestHash::kUnknown) {
      root.manifest = manifest;
    }
    return (!content || root.content == content) &&
           (manifest == ManifestHash::kUnknown || root.manifest == manifest);
  }

  // Requires that `copy` is a root, of which nothing is known yet.
  void Join(BindingId copy, BindingId source) { parents_[copy] = FindRootId(source); }

 private:
  BindingId FindRootId(BindingId id) {
    while (parents_[id] != id) {
      id = parents_[id] = parents_[parents_[id]];
    }
    return id;
  }

  HistoryIndex& index_;
  Table<BindingId, BindingId> parents_;
};

// Returns the only binding that `name` can ever have had, if there is exactly one.
BindingId FindSoleBinding(const HistoryIndex& index, NameId name,
                          const Table<NamespaceId, char>& has_snapshot) {
  BindingId sole_binding = kNone<BindingId>;
  if (has_snapshot[index.GetNamespace(name)] != 0) {
    return sole_binding;
  }
  for (const MutationId id : index.writers[name]) {
    const BindingId binding = index.mutations[id].binding;
    if (binding != kNone<BindingId> && index.bindings[binding].name == name &&
        index.GetOperation(id).outcome != Outcome::kRefused &&
        std::exchange(sole_binding, binding) != kNone<BindingId>) {
      return kNone<BindingId>;
    }
  }
  return sole_binding;
}

// Joins each committed rename and clone with its source, if the source is certain. For the others,
// the linearizability check compares the content.
void JoinCopies(const HistoryIndex& index, const VersionIndex& versions, ContentClasses& classes) {
  Table<NamespaceId, char> has_snapshot(index.namespaces.size(), 0);
  for (const MutationId id : index.mutations.GetIds()) {
    if (index.mutations[id].type == MutationType::kSnapshot) {
      has_snapshot[index.GetNamespace(index.mutations[id].to_name)] = 1;
    }
  }
  for (const MutationId id : index.mutations.GetIds()) {
    const MutationRow& mutation = index.mutations[id];
    const bool is_copy = mutation.type == MutationType::kRename ||
                         (mutation.type == MutationType::kClone && !mutation.is_derived);
    if (!is_copy || index.GetOperation(id).outcome != Outcome::kCommitted) {
      continue;
    }
    const BindingId source = mutation.if_version == kNone<VersionId>
                                 ? FindSoleBinding(index, mutation.name, has_snapshot)
                                 : versions.Find(mutation.name, mutation.if_version);
    if (source != kNone<BindingId>) {
      classes.Join(mutation.binding, source);
    }
  }
}

void CheckManifestsAndReads(HistoryIndex& index, const VersionIndex& versions,
                            ContentClasses& classes) {
  const auto report = [&](EventId event, std::string_view field, BindingId binding) {
    index.Report(ViolationKind::kWrongBytes, [&] {
      return fmt::format("{} returned the wrong {} for {}", index.Describe(event), field,
                         index.Describe(binding));
    });
  };
  for (const Observation& observation : index.observations) {
    if (observation.binding != kNone<BindingId> &&
        !classes.Learn(observation.binding, std::nullopt, observation.manifest)) {
      report(observation.event, "manifest id", observation.binding);
    }
  }
  for (const ReadRow& read : index.reads) {
    const BindingId binding = versions.Find(index.events[read.event].name, read.version);
    if (binding != kNone<BindingId> &&
        !classes.Learn(binding, read.content, ManifestHash::kUnknown)) {
      report(read.event, "content", binding);
    }
  }
}

// Finds a part that points at the files of another, even if nobody read it.
void CheckManifestsIdentifyContent(HistoryIndex& index) {
  std::vector<std::tuple<ManifestHash, ContentDigest, BindingId>> entries;
  for (const BindingId id : index.bindings.GetIds()) {
    const BindingRow& binding = index.bindings[id];
    if (binding.content && binding.manifest != ManifestHash::kUnknown) {
      entries.emplace_back(binding.manifest, *binding.content, id);
    }
  }
  std::ranges::sort(entries);
  for (size_t position = 1; position < entries.size(); ++position) {
    const auto& [manifest, content, id] = entries[position];
    const auto& [previous_manifest, previous_content, previous_id] = entries[position - 1];
    if (manifest == previous_manifest && content != previous_content) {
      index.Report(ViolationKind::kWrongBytes, [&] {
        return fmt::format("{}, has the manifest id but not the content of {}", index.Describe(id),
                           index.Describe(previous_id));
      });
    }
  }
}

}  // namespace

void CheckVersionsAndContent(HistoryIndex& index) {
  const VersionIndex versions(index);
  versions.ReportDuplicates(index);
  ContentClasses classes(index);
  JoinCopies(index, versions, classes);
  CheckManifestsAndReads(index, versions, classes);
  for (const BindingId id : index.bindings.GetIds()) {
    index.bindings[id].content = classes.GetRoot(id).content;
    index.bindings[id].manifest = classes.GetRoot(id).manifest;
  }
  CheckManifestsIdentifyContent(index);
}

}  // namespace deed::history

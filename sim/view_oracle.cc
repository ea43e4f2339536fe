#include "sim/view_oracle.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "format/shards.pb.h"

namespace deed::sim {
namespace {

VersionMap GetContents(const pb::View& view, const NamespaceModel& shard) {
  VersionMap versions;
  for (const auto& [name, part] : shard.parts) {
    const auto is_prefix = [&](const std::string& prefix) { return name.starts_with(prefix); };
    if (!IsInternalName(name) &&
        (!view.has_drop() || std::ranges::any_of(view.drop().prefixes(), is_prefix))) {
      versions.emplace(name, FormatVersion(part.version()));
    }
  }
  return versions;
}

}  // namespace

std::set<std::string> GetReferencedVersions(const NamespaceModel& shard) {
  std::set<std::string> versions;
  for (const auto* parts : {&shard.parts, &shard.dropped_parts}) {
    for (const auto& [name, part] : *parts) {
      if (!IsInternalName(name) || IsRetainedName(name)) {
        versions.insert(FormatVersion(part.version()));
      }
    }
  }
  for (const pb::Part& part : std::views::values(shard.detached_parts)) {
    versions.insert(FormatVersion(part.version()));
  }
  return versions;
}

void ViewOracle::CountReference(const std::string& shard_name, const pb::Part& part,
                                int64_t count) {
  if (IsFlushableName(part.name())) {
    reference_counts_[{std::string(GetNamespaceOfShard(shard_name)),
                       FormatVersion(part.version())}] += count;
  }
}

void ViewOracle::CheckShard(const std::string& shard_name, const NamespaceModel& shard) {
  std::map<std::string, VersionMap>& views = contents_[shard_name];
  std::erase_if(views, [&](const auto& entry) { return !shard.parts.contains(entry.first); });
  for (const auto& [name, part] : shard.parts) {
    if (name.starts_with(kViewPrefix) && !views.contains(name)) {
      pb::View view;
      ParseControlPart(*SerializePart(part), view);
      reporter_.Check(view.position().index() == shard.states.back().last_index,
                      "S65: {} logs a view of index {}, which is not its current one",
                      FormatShardName(shard_name), view.position().index());
      views.emplace(name, GetContents(view, shard));
    }
  }
  if (views.empty()) {
    return;
  }
  const std::set<std::string> referenced = GetReferencedVersions(shard);
  for (const auto& [name, version] : views | std::views::values | std::views::join) {
    const bool is_referenced_elsewhere =
        shard.moved_versions.contains(version) &&
        reference_counts_[{std::string(GetNamespaceOfShard(shard_name)), version}] > 0;
    reporter_.Check(referenced.contains(version) || is_referenced_elsewhere,
                    "promise 4: a view of {} contains version {} of {}, which has no reference",
                    FormatShardName(shard_name), version, name);
  }
}

bool HasViewParts(const NamespaceModel& shard) {
  return std::ranges::any_of(std::views::keys(shard.parts), [](const std::string& name) {
    return name.starts_with(kViewPrefix) || IsRetainedName(name);
  });
}

}  // namespace deed::sim

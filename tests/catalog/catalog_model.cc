#include "tests/catalog/catalog_model.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "catalog/file_list.h"

namespace deed {
namespace {

using Refusal = pb::Receipt::Refusal;

Refusal CheckPart(const ModelNamespace& model, const std::string& name, const auto& condition) {
  if (!model.parts.contains(name)) {
    return pb::Receipt::NOT_FOUND;
  }
  const std::string version = "1-" + std::to_string(model.parts.at(name).version_index);
  return condition.has_if_version() && condition.if_version() != version
             ? pb::Receipt::VERSION_MISMATCH
             : pb::Receipt::NONE;
}

// Applies one mutation in place. After a refusal, the caller discards the namespaces.
struct MutationStep {
  Refusal Apply() {
    switch (mutation.type()) {
      case pb::Mutation::PUT:
        return ApplyPut();
      case pb::Mutation::DROP:
        std::erase_if(source.parts, [&](const auto& entry) {
          return entry.first.starts_with(mutation.source_name());
        });
        return pb::Receipt::NONE;
      case pb::Mutation::SNAPSHOT:
        return ApplySnapshot();
      case pb::Mutation::CONCATENATE:
        return ApplyConcatenate();
      default:
        return ApplyToSourcePart();
    }
  }

  Refusal ApplyPut() {
    if (mutation.has_if_version()) {
      if (const Refusal refusal = CheckPart(target, mutation.target_name(), mutation)) {
        return refusal;
      }
      target.parts.erase(mutation.target_name());
    }
    return BindTarget(DecodeModelFiles(mutation.content()));
  }

  Refusal ApplySnapshot() {
    if (!target.parts.empty()) {
      return pb::Receipt::ALREADY_EXISTS;
    }
    if (source.last_index == 0) {
      return pb::Receipt::NOT_FOUND;
    }
    for (const auto& [name, part] : source.parts) {
      target.last_index = std::max(target.last_index, part.sequence);  // S151, S153
    }
    for (const auto& [name, part] : source.parts) {
      target.parts[name] = {++target.last_index, owner, part.files, part.sequence};
    }
    target.last_index = std::max<uint64_t>(target.last_index, 1);
    target.is_snapshot_target = true;
    return pb::Receipt::NONE;
  }

  Refusal ApplyConcatenate() {
    ModelFiles files;
    for (const pb::Mutation::Source& part : mutation.sources()) {
      if (const Refusal refusal = CheckPart(source, part.name(), part)) {
        return refusal;
      }
      for (const auto& [path, hashes] : source.parts.at(part.name()).files) {
        std::ranges::copy(hashes, std::back_inserter(files[path]));
      }
      source.parts.erase(part.name());
    }
    return BindTarget(std::move(files));
  }

  Refusal ApplyToSourcePart() {
    Refusal refusal = CheckPart(source, mutation.source_name(), mutation);
    if (refusal == pb::Receipt::NOT_FOUND && mutation.ignore_missing()) {
      return pb::Receipt::NONE;
    }
    const pb::Mutation::Type type = mutation.type();
    if (!refusal && (type == pb::Mutation::RENAME || type == pb::Mutation::CLONE)) {
      refusal = CopyToTarget(source.parts.at(mutation.source_name()).files);
    }
    if (type == pb::Mutation::RENAME || type == pb::Mutation::REMOVE) {
      source.parts.erase(mutation.source_name());
    }
    return refusal;
  }

  Refusal CopyToTarget(const ModelFiles& source_files) {
    ModelFiles kept_files = source_files;
    bool lacks_path = false;
    for (const std::string& path : mutation.remove_paths()) {
      lacks_path |= kept_files.erase(path) == 0;
    }
    ModelFiles files = DecodeModelFiles(mutation.content());
    files.merge(kept_files);
    const Refusal refusal = BindTarget(std::move(files));
    return !refusal && lacks_path ? pb::Receipt::NOT_FOUND : refusal;
  }

  Refusal BindTarget(ModelFiles files) {
    if (target.parts.contains(mutation.target_name()) && !mutation.overwrite()) {
      return pb::Receipt::ALREADY_EXISTS;
    }
    target.parts[mutation.target_name()] = {++target.last_index, owner, std::move(files)};
    return pb::Receipt::NONE;
  }

  const pb::Mutation& mutation;
  const std::string& owner;
  ModelNamespace& source;
  ModelNamespace& target;
};

}  // namespace

ModelFiles DecodeModelFiles(const pb::Content& content) {
  const pb::FileList list = *DecodeFileList(content.files());
  ModelFiles files;
  for (const pb::File& file : list.files()) {
    std::vector<std::string>& hashes = files[file.path()];
    for (const pb::Extent& extent : file.extents()) {
      hashes.push_back(extent.hash());
    }
  }
  return files;
}

Refusal CatalogModel::Execute(const pb::Operation& operation) {
  std::map<std::string, ModelNamespace> draft = namespaces;
  for (const pb::Mutation& mutation : operation.mutations()) {
    MutationStep step{mutation, operation.owner(), draft[mutation.source_namespace()],
                      draft[mutation.target_namespace()]};
    if (const Refusal refusal = step.Apply()) {
      return refusal;
    }
  }
  for (auto& [name, changed] : draft) {
    if (std::exchange(changed.is_snapshot_target, false) ||
        changed.parts != namespaces[name].parts) {
      changed.last_index = std::max(changed.last_index, namespaces[name].last_index + 1);
    }
  }
  namespaces = std::move(draft);
  return pb::Receipt::NONE;
}

}  // namespace deed

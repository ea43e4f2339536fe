#include "sim/operation_planner.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "catalog/version.h"
#include "runtime/hash.h"

namespace deed::sim {
namespace {

using history::MutationType;

// "b" collides with the directory of "b/c" in a derived part.
constexpr std::array kFilePaths{"a", "b/c", "b/d", "e", "b"};
// A namespace keeps short names in its index, and refers to long ones in their parts.
constexpr std::string_view kLongNameSuffix = "-with-a-suffix-that-no-index-entry-has-room-for";
// Clones and concatenations would otherwise grow a part exponentially.
constexpr uint64_t kMaxConcatenatedBytes = 8192;
constexpr size_t kMaxConcatenatedPartCount = 3;

std::string GenerateContent(uint64_t content_id, size_t size) {
  SeededRandom random(content_id, 0);
  std::string content(size + sizeof(uint64_t), 0);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t value = random();
    std::memcpy(&content[offset], &value, sizeof(value));
  }
  content.resize(size);
  return content;
}

}  // namespace

history::ContentDigest ComputeDigest(const FileMap& files) {
  uint32_t path_crc = 0;
  uint32_t content_crc = 0;
  for (const auto& [path, content] : files) {
    path_crc = ComputeCrc32c(path, path_crc + content.size() + 1);
    content_crc = ComputeCrc32c(content, content_crc);
  }
  return history::ContentDigest{(uint64_t{path_crc} << 32) | content_crc};
}

OperationPlanner::OperationPlanner(Context& context, size_t node_index)
    : context_(context),
      random_(context.random),
      settings_(context.settings.workload),
      node_index_(node_index) {}

std::vector<PlannedMutation> OperationPlanner::PlanMutations(Action action) {
  const std::string namespace_name = DrawNamespace();
  std::vector<PlannedMutation> mutations;
  if (action == Action::kMerge) {
    mutations.push_back(PlanPut(namespace_name, false));
    for (const auto& [name, part] : context_.catalog.GetNamespace(namespace_name).parts) {
      if (random_.DrawBool(0.5)) {
        mutations.push_back(PlanRemoval(namespace_name, part));
      }
    }
  } else if (action == Action::kBatchPut) {
    // Their files share a segment, which becomes sparse as later operations replace some of them.
    for (uint64_t count = random_.DrawInteger(2, 4); count > 0; --count) {
      history::Mutation& put = mutations.emplace_back(PlanPut(namespace_name, false)).description;
      put.is_overwrite = true;
    }
  } else if (action == Action::kConcatenate) {
    mutations = PlanConcatenation(namespace_name);
  } else if (action == Action::kMixedTransaction) {
    for (uint64_t count = random_.DrawInteger(2, 4); count > 0; --count) {
      const auto step =
          static_cast<Action>(random_.DrawInteger(0, std::to_underlying(Action::kRequire)));
      mutations.push_back(PlanMutation(step, DrawRelatedNamespace(namespace_name)));
    }
  } else {
    mutations.push_back(PlanMutation(action, namespace_name));
  }
  if (action != Action::kSnapshot) {
    AddOptions(mutations);
  } else if (const history::Mutation snapshot = mutations.front().description;
             snapshot.type == MutationType::kSnapshot && random_.DrawBool(0.25)) {
    // A second source, which must be read at the same instant (S100).
    history::Mutation clone = PlanOnSource(MutationType::kClone, DrawNamespace());
    clone.to_namespace = snapshot.to_namespace;
    clone.is_overwrite = true;
    if (clone.namespace_name != snapshot.to_namespace) {
      mutations.push_back({.description = std::move(clone)});
    }
  }
  return mutations;
}

// Adds what the S3 gateway uses.
void OperationPlanner::AddOptions(std::vector<PlannedMutation>& mutations) {
  const auto draw_option = [&] { return random_.DrawBool(settings_.option_probability); };
  const bool is_concatenation = mutations.front().concatenated_count > 0;
  for (PlannedMutation& mutation : mutations) {
    history::Mutation& description = mutation.description;
    if (description.type == MutationType::kClone && draw_option()) {
      description.is_overwrite = true;
      // The history describes a concatenation as a clone before removes, so its target is no
      // source.
      description.to_name =
          is_concatenation ? description.to_name : DrawName(description.to_namespace, true);
    }
    description.ignores_missing =
        description.type == MutationType::kRemove && !is_concatenation && draw_option();
    if (draw_option()) {
      mutation.attributes = {
          {random_.DrawOneOf({"k", "l"}), std::to_string(random_.DrawInteger(0, 999))}};
    }
  }
  const history::Mutation first = mutations.front().description;
  if (first.type == MutationType::kDrop && draw_option()) {
    mutations.front().description.name = DrawName(first.namespace_name, true);
  } else if (draw_option() && random_.DrawBool(0.2)) {
    mutations.push_back({.description = {.type = MutationType::kDrop,
                                         .namespace_name = first.namespace_name,
                                         .name = DrawName(first.namespace_name, true)}});
  }
  if (draw_option()) {
    PlannedMutation require =
        PlanMutation(Action::kRequire, DrawRelatedNamespace(first.namespace_name));
    mutations.insert(mutations.begin(), std::move(require));
  }
}

PlannedMutation OperationPlanner::PlanMutation(Action action, const std::string& namespace_name) {
  switch (action) {
    case Action::kRemove:
      return {.description = PlanOnSource(MutationType::kRemove, namespace_name)};
    case Action::kRename:
      return {.description = PlanOnSource(MutationType::kRename, namespace_name)};
    case Action::kClone:
      return {.description = PlanOnSource(MutationType::kClone, namespace_name)};
    case Action::kRequire:
      return {.description = PlanOnSource(MutationType::kRequire, namespace_name)};
    case Action::kDerive:
      return PlanDerive(namespace_name);
    case Action::kDrop:
      return {.description = {.type = MutationType::kDrop, .namespace_name = namespace_name}};
    case Action::kSnapshot:
      return PlanSnapshot(namespace_name);
    default:
      return PlanPut(namespace_name, action == Action::kOverwrite);
  }
}

PlannedMutation OperationPlanner::PlanPut(const std::string& namespace_name, bool is_replacement) {
  PlannedMutation put{.description = {.namespace_name = namespace_name,
                                      .name = DrawName(namespace_name, is_replacement)},
                      .files = DrawFiles()};
  put.description.content = ComputeDigest(*put.files);
  if (is_replacement) {
    put.description.if_version = DrawVersion(namespace_name, put.description.name);
    put.description.is_overwrite = !put.description.if_version;
  }
  return put;
}

history::Mutation OperationPlanner::PlanOnSource(MutationType type,
                                                 const std::string& namespace_name) {
  history::Mutation mutation{
      .type = type, .namespace_name = namespace_name, .name = DrawName(namespace_name, true)};
  mutation.if_version = DrawVersion(namespace_name, mutation.name);
  if (type == MutationType::kRename || type == MutationType::kClone) {
    mutation.to_namespace = DrawRelatedNamespace(namespace_name);
    mutation.to_name = DrawName(mutation.to_namespace, false);
  }
  return mutation;
}

PlannedMutation OperationPlanner::PlanDerive(const std::string& namespace_name) {
  PlannedMutation derive{.description = PlanOnSource(MutationType::kClone, namespace_name)};
  history::Mutation& description = derive.description;
  description.is_derived = true;
  if (random_.DrawBool(0.4)) {
    derive.remove_paths.emplace_back(kFilePaths[random_.DrawInteger(0, 1)]);
  }
  if (derive.remove_paths.empty() || random_.DrawBool(0.5)) {
    derive.files = DrawFiles();
  }
  const FileMap* source_files = FindKnownFiles(description);
  description.may_drop_missing_path =
      !derive.remove_paths.empty() &&
      (source_files == nullptr || !source_files->contains(derive.remove_paths.front()));
  if (source_files != nullptr) {
    FileMap result = derive.files.value_or(FileMap());
    std::ranges::copy_if(*source_files, std::inserter(result, result.end()), [&](const auto& file) {
      return std::ranges::count(derive.remove_paths, file.first) == 0;
    });
    description.content = ComputeDigest(result);
  }
  return derive;
}

std::vector<PlannedMutation> OperationPlanner::PlanConcatenation(
    const std::string& namespace_name) {
  history::Mutation clone{.type = MutationType::kClone,
                          .namespace_name = namespace_name,
                          .to_namespace = DrawRelatedNamespace(namespace_name),
                          .is_derived = true};
  clone.to_name = DrawName(clone.to_namespace, false);
  std::vector<PlannedMutation> mutations(1);
  FileMap result;
  bool is_result_known = true;
  for (const auto& [name, part] : context_.catalog.GetNamespace(namespace_name).parts) {
    if (name == clone.to_name || part.content().size() > kMaxConcatenatedBytes ||
        mutations.size() > kMaxConcatenatedPartCount || random_.DrawBool(0.3)) {
      continue;
    }
    mutations.push_back(PlanRemoval(namespace_name, part));
    const FileMap* files = FindKnownFiles(mutations.back().description);
    is_result_known = is_result_known && files != nullptr;
    for (const auto& [path, content] : is_result_known ? *files : FileMap()) {
      result[path] += content;
    }
  }
  if (mutations.size() == 1) {
    return {PlanPut(namespace_name, false)};
  }
  clone.name = mutations[1].description.name;
  clone.if_version = mutations[1].description.if_version;
  clone.content = is_result_known ? std::optional(ComputeDigest(result)) : std::nullopt;
  mutations.front() = {.description = std::move(clone), .concatenated_count = mutations.size() - 1};
  return mutations;
}

PlannedMutation OperationPlanner::PlanRemoval(const std::string& namespace_name,
                                              const pb::Part& part) {
  return {.description = {.type = MutationType::kRemove,
                          .namespace_name = namespace_name,
                          .name = part.name(),
                          .if_version = ObserveVersion(namespace_name, part)}};
}

const FileMap* OperationPlanner::FindKnownFiles(const history::Mutation& mutation) {
  const NamespaceModel& model = context_.catalog.GetNamespace(mutation.namespace_name);
  const auto source = model.parts.find(mutation.name);
  if (source == model.parts.end() ||
      mutation.if_version != FormatVersion(source->second.version())) {
    return nullptr;
  }
  const auto known =
      context_.files_by_manifest_id.find(EncodeHex(source->second.content().manifest_id()));
  return known == context_.files_by_manifest_id.end() ? nullptr : &known->second;
}

PlannedMutation OperationPlanner::PlanSnapshot(const std::string& namespace_name) {
  const auto is_target = [&](const std::string& name) {
    return name != namespace_name &&
           (context_.catalog.GetNamespace(name).parts.empty() || random_.DrawBool(0.2));
  };
  const auto target = std::ranges::find_if(settings_.namespace_names, is_target);
  if (target == settings_.namespace_names.end()) {
    return PlanMutation(Action::kDrop, namespace_name);
  }
  return {.description = {.type = MutationType::kSnapshot,
                          .namespace_name = namespace_name,
                          .to_namespace = *target}};
}

std::string OperationPlanner::DrawNamespace() {
  const std::vector<std::string>& names = settings_.namespace_names;
  return random_.DrawBool(settings_.own_namespace_probability) ? names[node_index_ % names.size()]
                                                               : random_.DrawElement(names);
}

std::string OperationPlanner::DrawRelatedNamespace(const std::string& namespace_name) {
  return random_.DrawBool(settings_.cross_namespace_probability)
             ? random_.DrawElement(settings_.namespace_names)
             : namespace_name;
}

std::string OperationPlanner::DrawName(const std::string& namespace_name, bool is_bound) {
  const NamespaceModel& model = context_.catalog.GetNamespace(namespace_name);
  std::string name;
  for (int draw_count = 0; draw_count < 4; ++draw_count) {
    const uint64_t number = random_.DrawInteger(1, settings_.name_count);
    name = fmt::format("p{}{}", number, number % 4 == 2 ? kLongNameSuffix : "");
    if (model.parts.contains(name) == is_bound) {
      break;
    }
  }
  return name;
}

std::optional<std::string> OperationPlanner::DrawVersion(const std::string& namespace_name,
                                                         const std::string& name) {
  if (!context_.resolved_parts.empty() && random_.DrawBool(0.1)) {
    const auto is_same_name = [&](const Part& part) {
      return part.namespace_name == namespace_name && part.info.name == name;
    };
    const auto oldest = std::ranges::find_if(context_.resolved_parts, is_same_name);
    return oldest == context_.resolved_parts.end() ? "0-0" : oldest->info.version;
  }
  const NamespaceModel& model = context_.catalog.GetNamespace(namespace_name);
  const auto entry = model.parts.find(name);
  if (entry == model.parts.end() || random_.DrawBool(0.4)) {
    return std::nullopt;
  }
  return ObserveVersion(namespace_name, entry->second);
}

// The history must show how a client can know each version that it names.
std::string OperationPlanner::ObserveVersion(const std::string& namespace_name,
                                             const pb::Part& part) {
  const int64_t time_ns = context_.reporter.TakeTimestamp();
  const history::ObservedPart observed{part.name(), FormatVersion(part.version()), part.owner(),
                                       GetCanonicalId({CopyBytes<16>(part.operation_id())}),
                                       EncodeHex(part.content().manifest_id())};
  context_.history.Add(history::Resolve{{time_ns, time_ns}, namespace_name, part.name(), observed});
  return observed.version;
}

FileMap OperationPlanner::DrawFiles() {
  FileMap files;
  if (random_.DrawBool(0.05)) {
    files[kFilePaths.back()] = DrawContent();
    return files;
  }
  for (uint64_t count = random_.DrawSize(1, 4); count > 0; --count) {
    files[kFilePaths[random_.DrawInteger(0, kFilePaths.size() - 2)]] = DrawContent();
  }
  return files;
}

std::string OperationPlanner::DrawContent() {
  const uint64_t content_id = random_.DrawBool(settings_.shared_content_probability)
                                  ? random_.DrawInteger(1, settings_.shared_content_count)
                                  : random_.DrawInteger(1, uint64_t{1} << 60);
  // Equal ids give equal sizes. Contents of one id share their first chunks.
  const uint64_t chunk_bytes = context_.settings.GetCommonOptions().pool_settings.chunk_bytes;
  const uint64_t size = random_.DrawBool(settings_.large_file_probability)
                            ? chunk_bytes * random_.DrawInteger(2, 4) / 2
                            : content_id * 37 % 200;
  return GenerateContent(content_id, size);
}

}  // namespace deed::sim

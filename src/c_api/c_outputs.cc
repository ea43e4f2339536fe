#include "c_api/c_outputs.h"

#include <string>

namespace deed::c_api {
namespace {

template <typename Range, typename Convert>
auto* CreateArray(const Range& range, OutputOwner& owner, Convert convert) {
  std::vector<decltype(convert(*range.begin()))> array;
  array.reserve(range.size());
  for (const auto& element : range) {
    array.push_back(convert(element));
  }
  return owner.KeepValue(std::move(array)).data();
}

DeedAttributes CreateAttributes(const Attributes& attributes, OutputOwner& owner) {
  const auto convert = [](const auto& entry) {
    return DeedAttribute{entry.first.c_str(), entry.second.c_str(), entry.second.size()};
  };
  return {attributes.empty() ? nullptr : CreateArray(attributes, owner, convert),
          attributes.size()};
}

DeedPartInfo CreatePartInfo(const PartInfo& info, OutputOwner& owner) {
  return {
      .name = info.name.c_str(),
      .version = info.version.c_str(),
      .owner = info.owner.c_str(),
      .manifest_id = info.manifest_id.c_str(),
      .size = info.size,
      .sequence = info.sequence,
      .attributes = info.attributes ? CreateAttributes(*info.attributes, owner) : DeedAttributes{}};
}

const DeedPartInfo* CreatePartInfos(const std::vector<PartInfo>& infos, OutputOwner& owner) {
  return CreateArray(infos, owner,
                     [&](const PartInfo& info) { return CreatePartInfo(info, owner); });
}

}  // namespace

DeedOperationId FormatOperationId(const OperationId& id) {
  DeedOperationId output{};
  id.ToString().copy(output.text, sizeof(output.text) - 1);
  return output;
}

DeedNode CreateOutput(const std::unique_ptr<Node>& node, OutputOwner& /*owner*/) {
  return {node.get()};
}

DeedPartWriter CreateOutput(const std::unique_ptr<PartWriter>& writer, OutputOwner& owner) {
  return {writer.get(), &owner.KeepValue(Status())};
}

DeedUpload CreateOutput(const Upload& upload, OutputOwner& /*owner*/) { return {&upload}; }

DeedError CreateOutput(const Status& status, OutputOwner& owner) {
  return {owner.KeepValue(std::string(GetCodeName(status.code()))).c_str(),
          status.message().c_str()};
}

DeedOutcome CreateOutput(const Outcome& outcome, OutputOwner& owner) {
  const auto convert = [](const BoundName& bound) {
    return DeedBoundName{bound.namespace_name.c_str(), bound.name.c_str(), bound.version.c_str(),
                         bound.sequence};
  };
  return {.kind = outcome.kind == OutcomeKind::kCommitted ? kDeedCommitted
                  : outcome.kind == OutcomeKind::kRefused ? kDeedRefused
                                                          : kDeedUnresolved,
          .operation_id = FormatOperationId(outcome.operation_id),
          .home_namespace = outcome.home_namespace.c_str(),
          .reason = owner.KeepValue(std::string(GetReasonName(outcome.reason))).c_str(),
          .message = outcome.message.c_str(),
          .mutation_index =
              outcome.mutation_index ? static_cast<ptrdiff_t>(*outcome.mutation_index) : -1,
          .parts = CreateArray(outcome.parts, owner, convert),
          .part_count = outcome.parts.size(),
          .principal = outcome.principal.c_str(),
          .first_name = outcome.first_name ? outcome.first_name->c_str() : nullptr};
}

DeedPart CreateOutput(const Part& part, OutputOwner& owner) {
  const auto convert = [](const FileInfo& file) {
    return DeedFileInfo{file.path.c_str(), file.size};
  };
  DeedPartInfo info = CreatePartInfo(part.info, owner);
  info.attributes = CreateAttributes(part.attributes, owner);
  return {info, CreateArray(part.files, owner, convert), part.files.size(), &part};
}

DeedPartPage CreateOutput(const PartPage& page, OutputOwner& owner) {
  return {CreatePartInfos(page.parts, owner), page.parts.size(), page.revision.c_str(),
          page.is_truncated ? page.next_page_token.c_str() : nullptr};
}

DeedChangePage CreateOutput(const ChangePage& page, OutputOwner& owner) {
  const auto convert_removal = [](const RemovedPart& part) {
    return DeedRemovedPart{part.name.c_str(), part.version.c_str()};
  };
  const auto convert_change = [&](const ChangeEntry& change) {
    return DeedChange{FormatOperationId(change.operation_id),
                      CreatePartInfos(change.added, owner),
                      change.added.size(),
                      CreateArray(change.removed, owner, convert_removal),
                      change.removed.size(),
                      change.principal.c_str(),
                      change.commit_time_ms};
  };
  return {page.revision.c_str(), CreateArray(page.changes, owner, convert_change),
          page.changes.size()};
}

DeedProperties CreateOutput(const VersionedProperties& versioned, OutputOwner& owner) {
  const NamespaceProperties& properties = versioned.properties;
  return {versioned.version.c_str(), CreateAttributes(properties.attributes, owner),
          properties.max_shard_count, properties.shard_key_delimiter.c_str(),
          static_cast<uint64_t>(properties.undo_period.count())};
}

DeedView CreateOutput(const View& view, OutputOwner& /*owner*/) {
  return {view.id.c_str(), view.revision.c_str()};
}

}  // namespace deed::c_api

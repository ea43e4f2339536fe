#include "sim/backup/pool_content.h"

#include <tuple>
#include <utility>
#include <vector>

#include "copy/part_uploader.h"
#include "node/pool_views.h"
#include "runtime/combinators.h"

namespace deed::sim {
namespace {

Task<Result<PartContent>> ReadPartContent(const NodeClient& node, const View& view,
                                          const PartInfo& info) {
  DEED_CO_ASSIGN_OR_RETURN(const Part part,
                           co_await node.Resolve(view.namespace_name, info.name, info.version));
  PartContent content{.attributes = part.attributes};
  const BatchConsumer append_batch = [&](SharedFileBatch batch) -> Task<Status> {
    for (const FilePiece& piece : batch->pieces) {
      content.files[piece.path] += std::string(piece.bytes);
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await node.StreamPart(part, {append_batch}));
  co_return content;
}

}  // namespace

Task<Result<NamespaceContent>> ReadViewContent(const NodeClient& node, const View& view) {
  std::vector<PartInfo> parts;
  const auto add_part = [&](PartInfo info) {
    parts.push_back(std::move(info));
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node.VisitParts(view.namespace_name, {.revision = view.revision}, add_part));
  NamespaceContent content;
  const auto read_part = [&](size_t index) -> Task<Status> {
    const auto try_read = [&] { return ReadPartContent(node, view, parts[index]); };
    DEED_CO_ASSIGN_OR_RETURN(content[parts[index].name], co_await node.RunWithRetries(try_read));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(node.runtime(), parts.size(), parts.size(), read_part));
  co_return content;
}

Task<Result<PoolContent>> ReadPoolContent(const NodeClient& node) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<View> views,
                           co_await node.OpenPoolViews({.lease = 10min}));
  PoolContent content;
  const auto read_view = [&](size_t index) -> Task<Status> {
    const View& view = views[index];
    DEED_CO_ASSIGN_OR_RETURN(content[view.namespace_name], co_await ReadViewContent(node, view));
    std::ignore = co_await node.ReleaseView(view.namespace_name, view.id);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(node.runtime(), views.size(), views.size(), read_view));
  co_return content;
}

Task<Result<Upload>> UploadContent(const NodeClient& node, const PartContent& content) {
  const auto batch = std::make_shared<FileBatch>();
  for (const auto& [path, bytes] : content.files) {
    batch->pieces.push_back({path, bytes.size(), /*offset=*/0, Cord(bytes)});
    batch->size_bytes += bytes.size();
  }
  PartUploader uploader(node);
  DEED_CO_RETURN_IF_ERROR(co_await uploader.AppendBatch(batch));
  co_return co_await uploader.Finish();
}

}  // namespace deed::sim

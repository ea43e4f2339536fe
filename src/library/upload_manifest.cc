#include "library/upload_manifest.h"

#include <utility>

#include "data/staged_upload.h"
#include "library/embedded_node.h"

namespace deed {

void EmbeddedNode::GetManifestIdAsync(Upload upload, TimePoint deadline,
                                      Callback<std::string> callback) {
  StartCall(
      std::move(callback),
      [upload = std::move(upload), deadline](LibraryComponents&) -> Task<Result<std::string>> {
        DEED_CO_ASSIGN_OR_RETURN(const StagedContent* staged,
                                 co_await upload->WaitForContent(deadline));
        co_return EncodeHex(staged->content.manifest_id());
      });
}

void GetManifestIdAsync(Node& node, Upload upload, std::chrono::milliseconds timeout,
                        Callback<std::string> callback) {
  dynamic_cast<EmbeddedNode&>(node).GetManifestIdAsync(std::move(upload), GetDeadlineAfter(timeout),
                                                       std::move(callback));
}

}  // namespace deed

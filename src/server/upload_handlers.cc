#include <memory>
#include <utility>

#include "base/names.h"
#include "deed/limits.h"
#include "runtime/timeout.h"
#include "server/handlers.h"
#include "server/open_upload.h"
#include "server/part_stager.h"

namespace deed {
namespace {

std::string GenerateUploadId(const ApiRequest& request) {
  return EncodeHex(ViewBytes(request.GetLoop().GenerateBytes<16>()));
}

Status MakeUnknownUploadError(const ApiRequest& request) {
  return MakeError(StatusCode::kNotFound, "upload {} is not staged on this node",
                   QuoteText(request.name));
}

// Releases an upload that cannot continue, so that a retry learns that from a 404.
Status ReleaseIfFailed(ApiRequest& request, const OpenUpload& upload, const Status& error) {
  if (!upload.has_failed()) {
    return error;
  }
  request.context.uploads.Remove(request.name);
  return AddContext(error, "the upload has failed and is released");
}

}  // namespace

Task<Status> HandleCreateUpload(ApiRequest& request) {
  const std::string upload_id = GenerateUploadId(request);
  DEED_CO_ASSIGN_OR_RETURN(
      StagedPart part, co_await StageBody(request.context.service, GetBodySource(request.exchange),
                                          /*file_path=*/std::nullopt, request.timeout));
  DEED_CO_RETURN_IF_ERROR(request.context.uploads.Add(upload_id, std::move(part.upload), part.size,
                                                      part.manifest_bytes, request.scope->name));
  co_return co_await request.RespondWithJson({{"upload_id", upload_id}});
}

Task<Status> HandleOpenUpload(ApiRequest& request) {
  const std::string upload_id = GenerateUploadId(request);
  const NodeService& service = request.context.service;
  DEED_CO_RETURN_IF_ERROR(request.context.uploads.AddOpenUpload(
      upload_id,
      std::make_shared<OpenUpload>(request.GetLoop(), service.CreatePartWriter(service.account())),
      request.scope->name));
  co_return co_await request.RespondWithJson({{"upload_id", upload_id}});
}

Task<Status> HandleUploadFile(ApiRequest& request) {
  UploadRegistry& uploads = request.context.uploads;
  const std::shared_ptr<OpenUpload> upload = uploads.FindOpenUpload(request.name);
  if (upload == nullptr) {
    co_return uploads.Find(request.name) ? MakeFinishedUploadError()
                                         : MakeUnknownUploadError(request);
  }
  BodySource body = GetBodySource(request.exchange);
  // Each piece restarts the upload's idle timeout. A release or a revoked token ends the request.
  body.read_piece = [&, read_piece = body.read_piece](size_t max_bytes) -> Task<Result<Cord>> {
    Result<Cord> piece = co_await read_piece(max_bytes);
    DEED_CO_RETURN_IF_ERROR(
        request.GetCurrentScope()->Check(Permission::kWrite, request.namespace_name));
    co_return uploads.FindOpenUpload(request.name) ? std::move(piece)
                                                   : MakeUnknownUploadError(request);
  };
  const Result<uint64_t> size_bytes = co_await upload->ReceiveFile(
      request.file_path, std::move(body), ClampTimeout(request.timeout));
  if (!size_bytes.ok()) {
    co_return ReleaseIfFailed(request, *upload, size_bytes.status());
  }
  co_return co_await request.RespondWithJson({{"path", request.file_path}, {"size", *size_bytes}});
}

Task<Status> HandleFinishUpload(ApiRequest& request) {
  UploadRegistry& uploads = request.context.uploads;
  if (const std::shared_ptr<OpenUpload> upload = uploads.FindOpenUpload(request.name)) {
    const Result<StagedPart> part = co_await upload->Finish(ClampTimeout(request.timeout));
    if (!part.ok()) {
      co_return ReleaseIfFailed(request, *upload, part.status());
    }
    uploads.FinishOpenUpload(request.name, part->upload, part->size, part->manifest_bytes);
  }
  if (uploads.Find(request.name) == nullptr) {
    co_return MakeUnknownUploadError(request);
  }
  co_return co_await request.RespondWithJson({{"upload_id", request.name}});
}

Task<Status> HandleDeleteUpload(ApiRequest& request) {
  if (!request.context.uploads.Remove(request.name)) {
    co_return MakeUnknownUploadError(request);
  }
  co_return co_await request.RespondWithJson({{"upload_id", request.name}});
}

}  // namespace deed

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/names.h"
#include "deed/limits.h"
#include "runtime/hash.h"
#include "runtime/timeout.h"
#include "server/field_reader.h"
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

// Returns them sorted.
Task<Result<std::vector<uint64_t>>> ReadPutNumbers(ApiRequest& request) {
  const Result<Json> body =
      co_await ReadJsonRequest(request.exchange, request.memory, request.timeout);
  if (body.code() == StatusCode::kInvalidArgument) {
    co_return AddContext(body.status(), "expected an object with the put_numbers of all files");
  }
  DEED_CO_RETURN_IF_ERROR(body.status());
  FieldReader reader(*body);
  const Json* field = reader.Find("put_numbers", Json::value_t::array);
  DEED_CO_RETURN_IF_ERROR(reader.Finish());
  if (field == nullptr || field->size() > kMaxFilesPerPart ||
      !std::ranges::all_of(*field, &Json::is_number_unsigned)) {
    co_return MakeError(
        StatusCode::kInvalidArgument,
        "field \"put_numbers\" must have the put_number of each of at most {} files",
        kMaxFilesPerPart);
  }
  auto put_numbers = field->get<std::vector<uint64_t>>();
  std::ranges::sort(put_numbers);
  co_return put_numbers;
}

std::string ComputeFileListDigest(const std::vector<uint64_t>& put_numbers) {
  return std::string(ViewBytes(ComputeSha256(
      {reinterpret_cast<const char*>(put_numbers.data()), put_numbers.size() * sizeof(uint64_t)})));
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
      std::make_shared<OpenUpload>(request.GetLoop(), request.context.disk_threads,
                                   service.CreatePartWriter(service.account())),
      request.scope->name));
  co_return co_await request.RespondWithJson({{"upload_id", upload_id}});
}

Task<Status> HandleUploadFile(ApiRequest& request) {
  std::optional<uint64_t> put_number;
  if (request.FindParameter("put_number")) {
    DEED_CO_ASSIGN_OR_RETURN(put_number,
                             request.GetIntegerParameter("put_number", 0, 0, kMaxPutNumber));
  }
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
  const Result<ReceivedFile> file = co_await upload->ReceiveFile(
      request.file_path, put_number, std::move(body), ClampTimeout(request.timeout));
  if (!file.ok()) {
    co_return ReleaseIfFailed(request, *upload, file.status());
  }
  co_return co_await request.RespondWithJson(
      {{"path", request.file_path}, {"size", file->size_bytes}, {"put_number", file->put_number}});
}

Task<Status> HandleFinishUpload(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<uint64_t> put_numbers, co_await ReadPutNumbers(request));
  request.memory.SetSize(put_numbers.size() * sizeof(uint64_t));
  DEED_CO_RETURN_IF_ERROR(
      request.GetCurrentScope()->Check(Permission::kWrite, request.namespace_name));
  const std::string digest = ComputeFileListDigest(put_numbers);
  UploadRegistry& uploads = request.context.uploads;
  if (const std::shared_ptr<OpenUpload> upload = uploads.FindOpenUpload(request.name)) {
    const Result<StagedPart> part =
        co_await upload->Finish(std::move(put_numbers), ClampTimeout(request.timeout));
    if (!part.ok()) {
      co_return ReleaseIfFailed(request, *upload, part.status());
    }
    uploads.FinishOpenUpload(request.name, part->upload, part->size, part->manifest_bytes, digest);
  }
  if (uploads.Find(request.name) == nullptr) {
    co_return MakeUnknownUploadError(request);
  }
  if (!uploads.HasFileList(request.name, digest)) {
    co_return MakeFinishedUploadError();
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

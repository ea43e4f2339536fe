#include <tuple>
#include <utility>
#include <vector>

#include "api_client/api_connection.h"
#include "api_client/download.h"
#include "api_client/replies.h"
#include "api_client/requests.h"
#include "api_client/restore.h"
#include "base/errors.h"
#include "base/names.h"
#include "cli/client.h"
#include "deed/limits.h"
#include "server/tar/tar_writer.h"
#include "server/transaction_json.h"

namespace deed {
namespace {

// Sends files as the tar body of a request.
class TarUploader final : public FileSink {
 public:
  explicit TarUploader(BlockingHttpCall& call) : call_(call) {}

  Status BeginFile(std::string_view path, uint64_t size) override {
    return writer_.BeginFile(path, size);
  }

  Status Append(std::string_view bytes) override {
    constexpr size_t kMinWriteBytes = size_t{1} << 20;
    DEED_RETURN_IF_ERROR(writer_.Append(bytes));
    return writer_.GetOutputSize() < kMinWriteBytes ? Status() : Flush();
  }

  Status Finish() {
    DEED_RETURN_IF_ERROR(writer_.Finish());
    return Flush();
  }

  bool HasWriteFailed() const { return !write_status_.ok(); }

 private:
  Status Flush() { return write_status_ = call_.WriteBody(Cord(writer_.TakeOutput())); }

  BlockingHttpCall& call_;
  TarWriter writer_;
  Status write_status_;
};

class RemoteClient final : public Client {
 public:
  explicit RemoteClient(ApiEndpoint endpoint) : api_(std::move(endpoint)) {}

  ~RemoteClient() override {
    for (const HttpRequestHead& request : release_requests_) {
      if (!api_.Call(request).ok()) {
        break;  // The uploads expire by themselves.
      }
    }
  }

  Result<std::string> Stage(const std::string& namespace_name, const LocalPart& part) override {
    DEED_ASSIGN_OR_RETURN(const auto call,
                          api_.Start(CreateUploadRequest(namespace_name), GetTarSize(part.files)));
    TarUploader uploader(*call);
    Status status = ReadLocalPart(part, uploader);
    status = status.ok() ? uploader.Finish() : status;
    // After a failed write, the response says why the node stopped reading.
    if (!status.ok() && !uploader.HasWriteFailed()) {
      return status;
    }
    DEED_ASSIGN_OR_RETURN(const HttpResponse response, api_.ReadResponse(*call));
    DEED_ASSIGN_OR_RETURN(std::string upload_id, DecodeUploadReply(response));
    release_requests_.push_back(CreateReleaseRequest(namespace_name, upload_id));
    return upload_id;
  }

  OperationId CreateOperationId() override { return api_.CreateOperationId(); }

  Result<Json> Commit(const Json& transaction, const OperationRequest& operation) override {
    DEED_ASSIGN_OR_RETURN(Json outcome,
                          CallForOutcome(CreateTransactionRequest(operation.operation_id),
                                         FormatJson(transaction), operation));
    if (GetString(outcome, "outcome") != GetOutcomeName(OutcomeKind::kUnresolved)) {
      release_requests_.clear();
    }
    return outcome;
  }

  Result<Json> WaitForOperation(const OperationRequest& request) override {
    return CallForOutcome(CreateWaitRequest(request), "", request);
  }

  Result<Json> AbortOperation(const OperationRequest& request) override {
    return CallForOutcome(CreateAbortRequest(request), "", request);
  }

  Result<Json> Resolve(const PartRequest& request) override {
    return CallAndDecode(CreateResolveRequest(request), DecodeResolveReply, request);
  }

  Result<Json> ListParts(const std::string& namespace_name, const ListOptions& options) override {
    return CallAndDecode(CreateListPartsRequest(namespace_name, options), DecodeListPartsReply,
                         options);
  }

  Result<Json> ResolveParts(const ResolveRequest& request) override {
    for (const PartSelector& selector : request.parts) {  // JSON would replace invalid UTF-8.
      DEED_RETURN_IF_ERROR(ValidateName("name", selector.name, kMaxPartNameBytes));
    }
    std::string body = EncodeResolvePartsBody(request);
    DEED_ASSIGN_OR_RETURN(const auto call,
                          api_.Start(CreateResolvePartsRequest(request), body.size()));
    std::ignore = call->WriteBody(Cord(std::move(body)));  // The response shows any failure.
    DEED_ASSIGN_OR_RETURN(const HttpResponse response, api_.ReadResponse(*call));
    return DecodeResolvePartsReply(response, request);
  }

  Result<Json> ReadChanges(const ChangeRequest& request) override {
    return CallAndDecode(CreateChangesRequest(request), DecodeChangesReply, request);
  }

  Result<Json> ListNamespaces(const ListOptions& options) override {
    return CallAndDecode(CreateListNamespacesRequest(options), DecodeListNamespacesReply, options);
  }

  Result<Json> GetStatus() override {
    return CallAndDecode(CreateStatusRequest(), DecodeStatusReply);
  }
  Result<Json> GetFleet() override { return CallAndDecode(CreateFleetRequest(), DecodeFleetReply); }
  Result<Json> GetTop() override { return CallAndDecode(CreateTopRequest(), DecodeTopReply); }

  Result<Json> OpenView(const OpenViewRequest& request) override {
    return CallAndDecode(CreateOpenViewRequest(request), DecodeViewReply,
                         ViewRequest{request.namespace_name, ""});
  }

  Result<Json> RenewView(const ViewRequest& request) override {
    return CallAndDecode(CreateRenewViewRequest(request), DecodeViewReply, request);
  }

  Result<Json> ReleaseView(const ViewRequest& request) override {
    return CallAndDecode(CreateReleaseViewRequest(request), DecodeViewReply, request);
  }

  Result<Json> GetProperties(const std::string& namespace_name) override {
    return CallAndDecode(CreatePropertiesRequest(namespace_name), DecodePropertiesReply,
                         namespace_name);
  }

  Result<Json> ListViews(const std::string& namespace_name) override {
    return CallAndDecode(CreateListViewsRequest(namespace_name), DecodeListViewsReply);
  }

  Result<Json> Restore(const RestoreRequest& request) override { return RunRestore(api_, request); }

  Status ReadFile(const PartRequest& request, const FileRange& range,
                  const ByteSink& sink) override {
    return DownloadFile(api_, request, range, sink);
  }

  Result<std::string> ReadPart(const PartRequest& request, FileSink& sink) override {
    return DownloadFiles(api_, request, sink);
  }

  Result<Cord> ReadBatch(const std::string& namespace_name, const BatchRead& read) override {
    return DownloadBatch(api_, namespace_name, read);
  }

 private:
  Result<Json> CallAndDecode(HttpRequestHead head, auto decode, const auto&... arguments) {
    DEED_ASSIGN_OR_RETURN(const HttpResponse response, api_.Call(std::move(head)));
    return decode(response, arguments...);
  }

  Result<Json> CallForOutcome(HttpRequestHead head, std::string body,
                              const OperationRequest& operation) {
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start(std::move(head), body.size()));
    std::ignore = call->WriteBody(Cord(std::move(body)));  // The response shows any failure.
    return DecodeOutcomeReply(api_.ReadResponse(*call), operation);
  }

  ApiConnection api_;
  std::vector<HttpRequestHead> release_requests_;
};

}  // namespace

Result<std::unique_ptr<Client>> CreateRemoteClient(const CommonOptions& options) {
  const std::string& text = options.node_url;
  const Result<OriginUrl> url = ParseOriginUrl(text.contains("://") ? text : "http://" + text);
  if (!url.ok()) {
    return MakeError(StatusCode::kInvalidArgument, "--node must be http(s)://HOST[:PORT], not {}",
                     QuoteText(text));
  }
  DEED_ASSIGN_OR_RETURN(std::string token, GetToken(options));
  return std::unique_ptr<Client>(std::make_unique<RemoteClient>(
      ApiEndpoint{*url, options.node_ca_file, std::move(token), options.timeout}));
}

}  // namespace deed

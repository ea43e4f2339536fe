#include <limits>
#include <tuple>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/api_connection.h"
#include "cli/client.h"
#include "s3_server/object_headers.h"
#include "server/error_encoding.h"
#include "server/json_encoding.h"
#include "server/tar/tar_reader.h"
#include "server/tar/tar_writer.h"
#include "server/transaction_json.h"

namespace deed {
namespace {

std::string FormatNamespacePath(const std::string& namespace_name) {
  return "/v1/namespaces/" + PercentEncode(namespace_name);
}

std::string FormatPartTarget(const PartRequest& request, std::string_view suffix) {
  return fmt::format("{}/parts/{}{}{}", FormatNamespacePath(request.namespace_name),
                     PercentEncode(request.name), suffix,
                     request.version ? "?version=" + PercentEncode(*request.version) : "");
}

std::string FormatListQuery(const ListOptions& options) {
  return fmt::format("?prefix={}&start_after={}&limit={}", PercentEncode(options.prefix),
                     PercentEncode(options.start_after), options.limit);
}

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
    for (const std::string& path : upload_paths_) {
      if (Call("DELETE", path).code() == StatusCode::kUnavailable) {
        break;  // The uploads expire by themselves.
      }
    }
  }

  Result<std::string> Stage(const std::string& namespace_name, const LocalPart& part) override {
    const std::string path = FormatNamespacePath(namespace_name) + "/uploads";
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start({"POST", path, {}}, GetTarSize(part.files)));
    TarUploader uploader(*call);
    Status status = ReadLocalPart(part, uploader);
    status = status.ok() ? uploader.Finish() : status;
    // After a failed write, the response says why the node stopped reading.
    if (!status.ok() && !uploader.HasWriteFailed()) {
      return status;
    }
    DEED_ASSIGN_OR_RETURN(const Json body, api_.ReadResult(*call));
    std::string upload_id = GetString(body, "upload_id");
    upload_paths_.push_back(path + "/" + PercentEncode(upload_id));
    return upload_id;
  }

  Result<Json> Commit(const Json& transaction, std::optional<OperationId> operation_id) override {
    DEED_ASSIGN_OR_RETURN(const auto mutations,
                          DecodeMutations(transaction, [](const std::string&) { return nullptr; }));
    // The id is chosen here, so that it can be reported when no response arrives.
    const OperationRequest operation{GetHomeNamespace(mutations),
                                     operation_id.value_or(api_.CreateOperationId())};
    DEED_ASSIGN_OR_RETURN(
        Json outcome,
        CallForOutcome(
            {"POST", "/v1/transactions", {{"Idempotency-Key", operation.operation_id.ToString()}}},
            FormatJson(transaction), operation));
    if (GetString(outcome, "outcome") != GetOutcomeName(OutcomeKind::kUnresolved)) {
      upload_paths_.clear();
    }
    return outcome;
  }

  Result<Json> WaitForOperation(const OperationRequest& request) override {
    return CallOnOperation("GET", request);
  }

  Result<Json> AbortOperation(const OperationRequest& request) override {
    return CallOnOperation("DELETE", request);
  }

  Result<Json> Resolve(const PartRequest& request) override {
    return Call("GET", FormatPartTarget(request, ""));
  }

  Result<Json> ListParts(const std::string& namespace_name, const ListOptions& options) override {
    return Call("GET", FormatNamespacePath(namespace_name) + "/parts" + FormatListQuery(options));
  }

  Result<Json> ListNamespaces(const ListOptions& options) override {
    return Call("GET", "/v1/namespaces" + FormatListQuery(options));
  }

  Result<Json> GetStatus() override { return Call("GET", "/v1/status"); }
  Result<Json> GetFleet() override { return Call("GET", "/v1/fleet"); }

  Status ReadFile(const PartRequest& request, const FileRange& range,
                  const ByteSink& sink) override {
    const uint64_t max_length = std::numeric_limits<uint64_t>::max() - range.offset;
    const std::string range_header = fmt::format(
        "bytes={}-{}", range.offset, range.offset + std::min(range.length - 1, max_length));
    const std::string target = FormatPartTarget(request, "/files/" + PercentEncode(range.path));
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start({"GET", target, {{"Range", range_header}}}));
    DEED_ASSIGN_OR_RETURN(const HttpResponse head, api_.ReadContentHead(*call));
    for (bool is_done = head.status == 416; !is_done;) {
      DEED_ASSIGN_OR_RETURN(Cord piece, api_.ReadContentPiece(*call));
      DEED_RETURN_IF_ERROR(sink(ToStdView(piece.Flatten())));
      is_done = piece.empty();
    }
    return {};
  }

  Result<std::string> ReadPart(const PartRequest& request, FileSink& sink) override {
    DEED_ASSIGN_OR_RETURN(const auto call,
                          api_.Start({"GET", FormatPartTarget(request, "/archive"), {}}));
    DEED_ASSIGN_OR_RETURN(const HttpResponse head, api_.ReadContentHead(*call));
    Cord piece;
    const auto read_piece = [&]() -> Result<std::string_view> {
      DEED_ASSIGN_OR_RETURN(piece, api_.ReadContentPiece(*call));
      return ToStdView(piece.Flatten());
    };
    DEED_RETURN_IF_ERROR(ReadTar(read_piece, sink));
    return UnquoteEtag(FindHeader(head.headers, "ETag").value_or(""));
  }

 private:
  Result<Json> Call(std::string method, std::string target) {
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start({std::move(method), std::move(target), {}}));
    return api_.ReadResult(*call);
  }

  Result<Json> CallOnOperation(std::string method, const OperationRequest& request) {
    const std::string path = FormatNamespacePath(request.home_namespace) + "/operations/" +
                             request.operation_id.ToString();
    return CallForOutcome({std::move(method), path, {}}, "", request);
  }

  // Once the request may have arrived, only the node's own answer proves anything.
  Result<Json> CallForOutcome(HttpRequestHead head, std::string body,
                              const OperationRequest& operation) {
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start(std::move(head), body.size()));
    std::ignore = call->WriteBody(Cord(std::move(body)));  // The response shows any failure.
    Result<JsonResponse> response = api_.ReadJson(*call);
    if (response.ok() && response->body.contains("namespace")) {
      return std::move(response->body);
    }
    const Status error = response.ok() ? DecodeError(response->body) : response.status();
    if (response.ok() && response->status < 500) {
      return error;
    }
    return EncodeResult(Outcome{
        .kind = OutcomeKind::kUnresolved,
        .operation_id = operation.operation_id,
        .home_namespace = operation.home_namespace,
        .reason = error.code() == StatusCode::kOverloaded ? Reason::kOverloaded : Reason::kTimeout,
        .message = error.message()});
  }

  ApiConnection api_;
  std::vector<std::string> upload_paths_;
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

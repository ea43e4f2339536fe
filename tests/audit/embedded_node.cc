// A server that embeds a node, for the audit's library clients. Each connection to its Unix socket
// carries one request and one reply: lines of JSON with the fields of the HTTP API, and with file
// contents in base64. The AWS variables and DEED_POOL locate the pool.
#include <absl/strings/escaping.h>

#include <boost/asio.hpp>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "deed/node.h"

namespace {

namespace asio = boost::asio;
using Json = nlohmann::json;
using Protocol = asio::local::stream_protocol;
using std::chrono::milliseconds;

constexpr size_t kThreadCount = 64;
constexpr uint64_t kMinStreamedFileBytes = uint64_t{1} << 20;

Json FormatError(const deed::Status& status) {
  return {{"error", deed::GetCodeName(status.code())}, {"message", status.message()}};
}

Json FormatOutcome(const deed::Result<deed::Outcome>& outcome) {
  if (!outcome.ok()) {
    return FormatError(outcome.status());
  }
  Json reply = {{"outcome", deed::GetOutcomeName(outcome->kind)}, {"parts", Json::array()}};
  if (outcome->reason != deed::Reason::kNone) {
    reply["reason"] = GetReasonName(outcome->reason);
  }
  if (const auto& index = outcome->mutation_index) {
    reply["mutation_index"] = *index;
  }
  if (const auto& evidence = outcome->evidence) {
    reply["evidence"] = {{"attempt_id", evidence->attempt_id}};
  }
  for (const auto& part : outcome->parts) {
    reply["parts"].push_back({{"version", part.version}});
  }
  return reply;
}

Json FormatPartInfo(const deed::PartInfo& info) {
  return {{"name", info.name},
          {"version", info.version},
          {"owner", info.owner},
          {"operation_id", info.operation_id.ToString()},
          {"manifest_id", info.manifest_id},
          {"size", info.size}};
}

template <typename T = std::string>
std::optional<T> FindField(const Json& object, const char* name) {
  if (!object.contains(name)) {
    return std::nullopt;
  }
  return object[name].get<T>();
}

deed::Mutation ParseMutation(const Json& json, const deed::Upload& upload) {
  const std::string type = json.at("type");
  const std::string space = json.at("namespace");
  const std::string name = json.value("name", "");
  const std::string to_name = json.value("to_name", "");
  const std::string to_space = json.value("to_namespace", "");
  const auto version = FindField(json, "if_version");
  const auto attributes = FindField<deed::Attributes>(json, "attributes");
  const bool overwrite = json.value("overwrite", false);
  if (type == "put") {
    return deed::Put{space,   name,      upload,
                     version, overwrite, attributes.value_or(deed::Attributes{})};
  }
  if (type == "remove") {
    return deed::Remove{space, name, version, json.contains("ignore_missing")};
  }
  if (type == "require") {
    return deed::Require{space, name, version};
  }
  if (type == "rename") {
    return deed::Rename{space, name, to_name, to_space, version};
  }
  if (type == "drop") {
    return deed::Drop{space, json.value("prefix", "")};
  }
  if (type == "snapshot") {
    return deed::Snapshot{space, to_space};
  }
  if (type == "clone") {
    deed::Clone clone{space, name, to_name, to_space, version};
    if (json.contains("upload_id")) {
      clone.upload = upload;
    }
    clone.remove_paths = json.value("remove_paths", std::vector<std::string>{});
    clone.overwrite = overwrite;
    clone.attributes = attributes;
    return clone;
  }
  deed::Concatenate concatenate{space, {}, to_name, to_space, overwrite};
  for (const Json& source : json.at("sources")) {
    concatenate.sources.push_back({source.at("name"), FindField(source, "if_version")});
  }
  return concatenate;
}

deed::Result<deed::Upload> StageFiles(deed::Node& node, const Json& files, milliseconds timeout) {
  if (files.empty()) {
    return deed::Upload();
  }
  auto writer = node.CreatePartWriter(timeout);
  for (const auto& [path, encoded] : files.items()) {
    std::string bytes;
    absl::Base64Unescape(encoded.get_ref<const std::string&>(), &bytes);
    // Finish repeats the first error.
    (void)writer->BeginFile(path);
    (void)writer->Append(bytes);
  }
  return writer->Finish();
}

Json RunOperation(deed::Node& node, const Json& request, milliseconds timeout) {
  const auto id = deed::OperationId::Parse(request.at("operation_id").get<std::string>());
  if (!id.ok()) {
    return FormatError(id.status());
  }
  const deed::OperationRequest operation{request.at("namespace"), *id, timeout};
  if (request.at("action") == "wait") {
    return FormatOutcome(node.WaitForOperation(operation));
  }
  if (request.at("action") == "abort") {
    return FormatOutcome(node.AbortOperation(operation));
  }
  const auto upload = StageFiles(node, request.at("files"), timeout);
  if (!upload.ok()) {
    return FormatError(upload.status());
  }
  deed::Transaction transaction{{}, *id, timeout};
  for (const Json& mutation : request.at("mutations")) {
    transaction.mutations.push_back(ParseMutation(mutation, *upload));
  }
  return FormatOutcome(node.Commit(std::move(transaction)));
}

// Streams a large file, and reads any other as two ranges.
deed::Result<std::string> ReadFile(deed::Node& node, const deed::Part& part,
                                   const deed::FileInfo& file, milliseconds timeout) {
  if (file.size < kMinStreamedFileBytes) {
    const uint64_t offset = file.size / 3;
    const auto ranges = node.Read(part, {{file.path, 0, offset}, {file.path, offset}}, timeout);
    if (!ranges.ok()) {
      return ranges.status();
    }
    return ranges->front() + ranges->back();
  }
  std::string bytes;
  const auto append_piece = [&](std::string_view piece) {
    bytes += piece;
    return deed::Status();
  };
  const deed::Status status = node.ReadStream(part, {file.path}, append_piece, timeout);
  if (!status.ok()) {
    return status;
  }
  return bytes;
}

Json ReadPart(deed::Node& node, const Json& request, milliseconds timeout) {
  const auto part = node.Resolve(
      {request.at("namespace"), request.at("name"), FindField(request, "version"), timeout});
  if (!part.ok()) {
    return FormatError(part.status());
  }
  Json reply = FormatPartInfo(part->info);
  reply["attributes"] = part->attributes;
  reply["files"] = Json::object();
  for (const auto& file : part->files) {
    const auto bytes = ReadFile(node, *part, file, timeout);
    if (!bytes.ok()) {
      return FormatError(bytes.status());
    }
    reply["files"][file.path] = absl::Base64Escape(*bytes);
  }
  return reply;
}

Json ListParts(deed::Node& node, const Json& request, milliseconds timeout) {
  deed::ListOptions options;
  options.prefix = request.at("name");
  const auto page = node.ListParts(request.at("namespace"), options, timeout);
  if (!page.ok()) {
    return FormatError(page.status());
  }
  Json reply = {{"truncated", page->is_truncated}, {"parts", Json::array()}};
  for (const auto& info : page->parts) {
    reply["parts"].push_back(FormatPartInfo(info));
  }
  return reply;
}

Json GetStatus(deed::Node& node) {
  const auto status = node.GetStatus();
  if (!status.ok()) {
    return FormatError(status.status());
  }
  return {{"led_namespaces", status->led_namespaces}};
}

Json HandleRequest(deed::Node& node, const Json& request) {
  const std::string action = request.at("action");
  if (action == "status") {
    return GetStatus(node);
  }
  const milliseconds timeout(request.at("timeout_ms").get<int>());
  if (action == "read") {
    return ReadPart(node, request, timeout);
  }
  if (action == "list") {
    return ListParts(node, request, timeout);
  }
  return RunOperation(node, request, timeout);
}

void ServeConnection(deed::Node& node, Protocol::socket socket) {
  std::string line;
  boost::system::error_code error;
  asio::read_until(socket, asio::dynamic_buffer(line), '\n', error);
  if (error) {
    return;
  }
  line = HandleRequest(node, Json::parse(line)).dump() + "\n";
  asio::write(socket, asio::buffer(line), error);  // The client may have timed out.
}

// Returns after SIGTERM, once the accepted requests are answered.
void ServeRequests(deed::Node& node, const std::string& socket_path) {
  asio::io_context context;
  asio::thread_pool workers(kThreadCount);
  asio::signal_set signals(context, SIGTERM);
  signals.async_wait([&](auto...) { context.stop(); });
  std::filesystem::remove(socket_path);
  Protocol::acceptor acceptor(context, Protocol::endpoint(socket_path));
  std::function<void(boost::system::error_code, Protocol::socket)> on_accept =
      [&](boost::system::error_code, Protocol::socket socket) {
        asio::post(workers, [&node, socket = std::move(socket)]() mutable {
          ServeConnection(node, std::move(socket));
        });
        acceptor.async_accept(on_accept);
      };
  acceptor.async_accept(on_accept);
  context.run();
  acceptor.close();
  workers.join();
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): a malformed request is a defect of the audit.
int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: deed-audit-node SOCKET_PATH OPTIONS_JSON\n";
    return 2;
  }
  const Json settings = Json::parse(argv[2]);
  deed::NodeOptions options;
  options.server_id = settings.at("server-id");
  options.peer_listen = settings.at("peer-listen");
  options.peer_advertise = settings.at("peer-advertise");
  options.collector.interval = std::chrono::seconds(settings.at("gc-interval").get<int>());
  options.collector.retention = std::chrono::seconds(settings.at("gc-retention").get<int>());
  options.pool_settings.pack_threshold_bytes = settings.at("pack-threshold");
  options.pool_settings.chunk_bytes = settings.at("chunk-size");
  const auto node = deed::Node::Open(options);
  if (!node.ok()) {
    std::cerr << node.status().message() << "\n";
    return 1;
  }
  ServeRequests(**node, argv[1]);
  return 0;
}

#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "cli/common_options.h"
#include "cli/local_part.h"
#include "deed/node.h"
#include "server/batch_read_json.h"
#include "server/json.h"
#include "server/tar/file_sink.h"

namespace deed {

// What the commands need of a node, embedded or remote. JSON is as in docs/http-api.md.
class Client {
 public:
  virtual ~Client() = default;

  // Returns the upload id. The upload is released with the client, unless a commit consumes it.
  virtual Result<std::string> Stage(const std::string& namespace_name, const LocalPart& part) = 0;

  virtual OperationId CreateOperationId() = 0;

  // These return an outcome. After an error, this call has changed nothing.
  virtual Result<Json> Commit(const Json& transaction, const OperationRequest& operation) = 0;
  virtual Result<Json> WaitForOperation(const OperationRequest& request) = 0;
  virtual Result<Json> AbortOperation(const OperationRequest& request) = 0;

  virtual Result<Json> Resolve(const PartRequest& request) = 0;
  virtual Result<Json> ListParts(const std::string& namespace_name, const ListOptions& options) = 0;
  virtual Result<Json> ResolveParts(const ResolveRequest& request) = 0;
  virtual Result<Json> ReadChanges(const ChangeRequest& request) = 0;
  virtual Result<Json> ListNamespaces(const ListOptions& options) = 0;
  virtual Result<Json> GetProperties(const std::string& namespace_name) = 0;
  virtual Result<Json> GetStatus() = 0;
  virtual Result<Json> GetFleet() = 0;
  virtual Result<Json> GetTop() = 0;

  virtual Result<Json> OpenView(const OpenViewRequest& request) = 0;
  virtual Result<Json> RenewView(const ViewRequest& request) = 0;
  virtual Result<Json> ReleaseView(const ViewRequest& request) = 0;
  virtual Result<Json> ListViews(const std::string& namespace_name) = 0;
  virtual Result<Json> Restore(const RestoreRequest& request) = 0;

  virtual Status ReadFile(const PartRequest& request, const FileRange& range,
                          const ByteSink& sink) = 0;
  // Passes every file of one version to `sink`, and returns that version.
  virtual Result<std::string> ReadPart(const PartRequest& request, FileSink& sink) = 0;
  // Returns the bytes of all ranges, concatenated.
  virtual Result<Cord> ReadBatch(const std::string& namespace_name, const BatchRead& read) = 0;
};

Result<std::unique_ptr<Client>> CreateEmbeddedClient(const CommonOptions& options);
// Its node writes nothing to the store. It asks other nodes if it can read the pool's secret.
Result<std::unique_ptr<Client>> CreateEmbeddedReadClient(const CommonOptions& options);
Result<std::unique_ptr<Client>> CreateRemoteClient(const CommonOptions& options);

// These return a client of the node that --node names, or else of an embedded node.
inline Result<std::unique_ptr<Client>> CreateClient(const CommonOptions& options) {
  return options.node_url.empty() ? CreateEmbeddedClient(options) : CreateRemoteClient(options);
}
inline Result<std::unique_ptr<Client>> CreateReadClient(const CommonOptions& options) {
  return options.node_url.empty() ? CreateEmbeddedReadClient(options) : CreateRemoteClient(options);
}

}  // namespace deed

#include "base/errors.h"
#include "c_api/c_outputs.h"

// A binding of another language passes null for an object that it has freed or failed to create.
#define DEED_RETURN_IF_NULL_ARRAY(pointer, count)                                      \
  if ((pointer) == nullptr && (count) > 0) {                                           \
    return ReturnStatus({StatusCode::kInvalidArgument, #pointer " must not be null"}); \
  }
#define DEED_RETURN_IF_NULL(pointer) DEED_RETURN_IF_NULL_ARRAY(pointer, 1)

namespace deed::c_api {
namespace {

Result<Outcome> CommitMutations(Node& node, std::span<const DeedMutation> mutations,
                                const char* operation_id, uint64_t timeout_ms) {
  Transaction transaction{.timeout = ConvertDuration(timeout_ms)};
  DEED_ASSIGN_OR_RETURN(transaction.mutations, ConvertMutations(mutations));
  if (operation_id != nullptr) {
    DEED_ASSIGN_OR_RETURN(transaction.operation_id, OperationId::Parse(operation_id));
  }
  return node.Commit(std::move(transaction));
}

Result<Outcome> RequestOutcome(Node& node, Result<Outcome> (Node::*method)(OperationRequest),
                               const char* home_namespace, const char* operation_id,
                               const char* first_name, uint64_t timeout_ms) {
  DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(ConvertString(operation_id)));
  return (node.*method)({.home_namespace = ConvertString(home_namespace),
                         .operation_id = id,
                         .timeout = ConvertDuration(timeout_ms),
                         .first_name = ConvertOptionalString(first_name)});
}

// Calls `function` unless the writer has had an error, and returns its first error.
DeedError* CallWriter(DeedPartWriter& writer, const auto& function) {
  if (writer.first_error->ok()) {
    *writer.first_error = function();
  }
  return ReturnStatus(*writer.first_error);
}

}  // namespace

// With C linkage, these define the global functions of deed/c_api.h.
extern "C" {

void deed_free(const void* object) {
  if (object != nullptr) {
    delete static_cast<OutputOwner* const*>(object)[-1];
  }
}

DeedError* deed_open_node(const DeedNodeOptions* options, DeedNode** node) {
  DEED_RETURN_IF_NULL(node);
  const Result<NodeOptions> converted = ConvertNodeOptions(options ? *options : DeedNodeOptions{});
  return converted.ok() ? ReturnResult(Node::Open(*converted), node)
                        : ReturnStatus(converted.status());
}

DeedError* deed_create_part_writer(DeedNode* node, uint64_t timeout_ms, DeedPartWriter** writer) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(writer);
  *writer = AllocateOutput(node->node->CreatePartWriter(ConvertDuration(timeout_ms)));
  return nullptr;
}

DeedError* deed_begin_file(DeedPartWriter* writer, const char* path) {
  DEED_RETURN_IF_NULL(writer);
  return CallWriter(*writer, [&] { return writer->writer->BeginFile(ConvertString(path)); });
}

DeedError* deed_append(DeedPartWriter* writer, const void* bytes, size_t size) {
  DEED_RETURN_IF_NULL(writer);
  return CallWriter(*writer, [&] {
    return bytes == nullptr && size > 0
               ? Status(StatusCode::kInvalidArgument, "bytes must not be null")
               : writer->writer->Append({static_cast<const char*>(bytes), size});
  });
}

DeedError* deed_finish_part(DeedPartWriter* writer, DeedUpload** upload) {
  DEED_RETURN_IF_NULL(writer);
  DEED_RETURN_IF_NULL(upload);
  return writer->first_error->ok() ? ReturnResult(writer->writer->Finish(), upload)
                                   : ReturnStatus(*writer->first_error);
}

DeedError* deed_create_operation_id(DeedNode* node, const DeedMutation* mutations,
                                    size_t mutation_count, DeedOperationId* operation_id) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(operation_id);
  DEED_RETURN_IF_NULL_ARRAY(mutations, mutation_count);
  const Result<std::vector<Mutation>> converted = ConvertMutations({mutations, mutation_count});
  if (converted.ok()) {
    *operation_id = FormatOperationId(node->node->CreateOperationId(*converted));
  }
  return ReturnStatus(converted.status());
}

DeedError* deed_commit(DeedNode* node, const DeedMutation* mutations, size_t mutation_count,
                       const char* operation_id, uint64_t timeout_ms, DeedOutcome** outcome) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(outcome);
  DEED_RETURN_IF_NULL_ARRAY(mutations, mutation_count);
  return ReturnResult(
      CommitMutations(*node->node, {mutations, mutation_count}, operation_id, timeout_ms), outcome);
}

DeedError* deed_wait_for_named_operation(DeedNode* node, const char* home_namespace,
                                         const char* operation_id, const char* first_name,
                                         uint64_t timeout_ms, DeedOutcome** outcome) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(outcome);
  return ReturnResult(RequestOutcome(*node->node, &Node::WaitForOperation, home_namespace,
                                     operation_id, first_name, timeout_ms),
                      outcome);
}

DeedError* deed_wait_for_operation(DeedNode* node, const char* home_namespace,
                                   const char* operation_id, uint64_t timeout_ms,
                                   DeedOutcome** outcome) {
  return deed_wait_for_named_operation(node, home_namespace, operation_id, nullptr, timeout_ms,
                                       outcome);
}

DeedError* deed_abort_named_operation(DeedNode* node, const char* home_namespace,
                                      const char* operation_id, const char* first_name,
                                      uint64_t timeout_ms, DeedOutcome** outcome) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(outcome);
  return ReturnResult(RequestOutcome(*node->node, &Node::AbortOperation, home_namespace,
                                     operation_id, first_name, timeout_ms),
                      outcome);
}

DeedError* deed_abort_operation(DeedNode* node, const char* home_namespace,
                                const char* operation_id, uint64_t timeout_ms,
                                DeedOutcome** outcome) {
  return deed_abort_named_operation(node, home_namespace, operation_id, nullptr, timeout_ms,
                                    outcome);
}

DeedError* deed_resolve(DeedNode* node, const char* namespace_name, const char* name,
                        const char* version, uint64_t timeout_ms, DeedPart** part) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(part);
  const PartRequest request{ConvertString(namespace_name), ConvertString(name),
                            ConvertOptionalString(version), ConvertDuration(timeout_ms)};
  return ReturnResult(node->node->Resolve(request), part);
}

DeedError* deed_read(DeedNode* node, const DeedPart* part, const char* path, uint64_t offset,
                     uint64_t timeout_ms, void* buffer, size_t* size) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(part);
  DEED_RETURN_IF_NULL(size);
  DEED_RETURN_IF_NULL(part->locations);
  DEED_RETURN_IF_NULL_ARRAY(buffer, *size);
  const auto ranges =
      node->node->Read(*static_cast<const Part*>(part->locations),
                       {{ConvertString(path), offset, *size}}, ConvertDuration(timeout_ms));
  if (ranges.ok()) {
    *size = ranges->front().copy(static_cast<char*>(buffer), *size);
  }
  return ReturnStatus(ranges.status());
}

DeedError* deed_list_parts(DeedNode* node, const char* namespace_name,
                           const DeedListOptions* options, uint64_t timeout_ms,
                           DeedPartPage** page) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(page);
  const DeedListOptions input = options ? *options : DeedListOptions{};
  const ListOptions converted{.prefix = ConvertString(input.prefix),
                              .limit = input.limit == 0 ? ListOptions().limit : input.limit,
                              .page_token = ConvertString(input.page_token),
                              .revision = ConvertString(input.revision),
                              .include_attributes = input.include_attributes};
  return ReturnResult(
      node->node->ListParts(ConvertString(namespace_name), converted, ConvertDuration(timeout_ms)),
      page);
}

DeedError* deed_read_changes(DeedNode* node, const char* namespace_name, const char* after,
                             uint64_t timeout_ms, DeedChangePage** page) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(page);
  const ChangeRequest request{ConvertString(namespace_name), ConvertString(after),
                              ConvertDuration(timeout_ms), /*include_attributes=*/true};
  return ReturnResult(node->node->ReadChanges(request), page);
}

DeedError* deed_get_properties(DeedNode* node, const char* namespace_name, uint64_t timeout_ms,
                               DeedProperties** properties) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(properties);
  return ReturnResult(
      node->node->GetProperties(ConvertString(namespace_name), ConvertDuration(timeout_ms)),
      properties);
}

DeedError* deed_open_view(DeedNode* node, const char* namespace_name, uint64_t lease_ms,
                          uint64_t timeout_ms, DeedView** view) {
  DEED_RETURN_IF_NULL(node);
  DEED_RETURN_IF_NULL(view);
  const OpenViewRequest request{ConvertString(namespace_name),
                                ConvertDuration(lease_ms, kDefaultViewLease),
                                ConvertDuration(timeout_ms)};
  return ReturnResult(node->node->OpenView(request), view);
}

DeedError* deed_renew_view(DeedNode* node, const char* namespace_name, const char* view_id,
                           uint64_t timeout_ms) {
  DEED_RETURN_IF_NULL(node);
  const ViewRequest request{ConvertString(namespace_name), ConvertString(view_id),
                            ConvertDuration(timeout_ms)};
  return ReturnStatus(node->node->RenewView(request).status());
}

DeedError* deed_release_view(DeedNode* node, const char* namespace_name, const char* view_id,
                             uint64_t timeout_ms) {
  DEED_RETURN_IF_NULL(node);
  const ViewRequest request{ConvertString(namespace_name), ConvertString(view_id),
                            ConvertDuration(timeout_ms)};
  return ReturnStatus(node->node->ReleaseView(request).status());
}

}  // extern "C"

}  // namespace deed::c_api

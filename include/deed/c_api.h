// The C interface of the library. Each function calls the blocking method of deed::Node with the
// same name, and the C++ headers describe the fields.
//
// - A function returns null on success, and otherwise an error. It then leaves its output
// unchanged.
// - Pass each error and each output to deed_free. That also frees what the object points to.
// - Strings end with NUL. Zero-initialize the input structures: null and 0 select the defaults.
// - The library keeps no pointer to an input structure or string after the call.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

struct DeedNode;
struct DeedPartWriter;
struct DeedUpload;

struct DeedError {
  const char* code;  // A result of deed::GetCodeName, such as "not_found".
  const char* message;
};

struct DeedNodeOptions {
  const char* pool_url;
  const char* endpoint;
  const char* region;
  const char* access_key_id;
  const char* secret_access_key;
  const char* session_token;
  const char* mode;  // "server" (the default), "transient" or "read_only".
  const char* server_id;
  const char* peer_listen;
  const char* peer_advertise;
  const char* zone;
  uint64_t buffer_limit_bytes;
  uint64_t gc_retention_ms;
  uint64_t open_timeout_ms;
  const char* cache_directory;
  uint64_t cache_directory_limit_bytes;
  uint64_t memory_limit_bytes;
};

struct DeedAttribute {
  const char* key;
  const char* value;  // Any bytes. An output has a NUL after them.
  size_t value_size;
};

struct DeedAttributes {
  const struct DeedAttribute* entries;
  size_t count;
};

struct DeedProperties {
  const char* version;  // Set only in an output.
  struct DeedAttributes attributes;
  uint32_t max_shard_count;
  const char* shard_key_delimiter;
  uint64_t undo_period_ms;
};

// It is an error to set a field that the C++ structure of the type lacks.
struct DeedMutation {
  // "put", "remove", "require", "rename", "clone", "drop", "snapshot", "set_properties",
  // "require_properties", "delete_namespace", "rename_namespace" or "exchange_namespaces".
  const char* type;
  const char* namespace_name;
  const char* name;
  const char* to_namespace;
  const char* to_name;
  const char* if_version;
  const char* prefix;
  const struct DeedUpload* upload;
  const struct DeedAttributes* attributes;
  const struct DeedProperties* properties;
  uint64_t ttl_ms;
  bool overwrite;
  bool ignore_missing;
  bool is_empty;
  bool is_permanent;
  bool is_background;
};

struct DeedOperationId {
  char text[37];
};

struct DeedBoundName {
  const char* namespace_name;
  const char* name;
  const char* version;
  uint64_t sequence;
};

// A zero-initialized outcome proves nothing.
enum DeedOutcomeKind { kDeedUnresolved, kDeedCommitted, kDeedRefused };

struct DeedOutcome {
  enum DeedOutcomeKind kind;
  struct DeedOperationId operation_id;
  const char* home_namespace;
  const char* reason;  // A result of deed::GetReasonName, such as "already_exists".
  const char* message;
  ptrdiff_t mutation_index;  // -1 unless one mutation caused a refusal.
  const struct DeedBoundName* parts;
  size_t part_count;
  const char* principal;
  const char* first_name;  // For a wait or an abort after kDeedUnresolved. Null if it is unknown.
};

struct DeedPartInfo {
  const char* name;
  const char* version;
  const char* owner;
  const char* manifest_id;
  uint64_t size;
  uint64_t sequence;
  struct DeedAttributes attributes;
};

struct DeedFileInfo {
  const char* path;
  uint64_t size;
};

struct DeedPart {
  struct DeedPartInfo info;
  const struct DeedFileInfo* files;
  size_t file_count;
  const void* locations;  // For deed_read.
};

struct DeedListOptions {
  const char* prefix;
  const char* page_token;
  const char* revision;
  size_t limit;
  bool include_attributes;
};

struct DeedPartPage {
  const struct DeedPartInfo* parts;
  size_t part_count;
  const char* revision;
  const char* next_page_token;  // Null on the last page.
};

struct DeedRemovedPart {
  const char* name;
  const char* version;
};

struct DeedChange {
  struct DeedOperationId operation_id;
  const struct DeedPartInfo* added;
  size_t added_count;
  const struct DeedRemovedPart* removed;
  size_t removed_count;
  const char* principal;
  uint64_t commit_time_ms;
};

struct DeedChangePage {
  const char* revision;
  const struct DeedChange* changes;
  size_t change_count;
};

struct DeedView {
  const char* id;
  const char* revision;
};

// Accepts null. Freeing a node closes it, so no call on that node may be running.
void deed_free(const void* object);

struct DeedError* deed_open_node(const struct DeedNodeOptions* options, struct DeedNode** node);

struct DeedError* deed_create_part_writer(struct DeedNode* node, uint64_t timeout_ms,
                                          struct DeedPartWriter** writer);
struct DeedError* deed_begin_file(struct DeedPartWriter* writer, const char* path);
struct DeedError* deed_append(struct DeedPartWriter* writer, const void* bytes, size_t size);
struct DeedError* deed_finish_part(struct DeedPartWriter* writer, struct DeedUpload** upload);

struct DeedError* deed_create_operation_id(struct DeedNode* node,
                                           const struct DeedMutation* mutations,
                                           size_t mutation_count,
                                           struct DeedOperationId* operation_id);
// Success only means that there is an outcome, so check its kind. `operation_id` may be null.
struct DeedError* deed_commit(struct DeedNode* node, const struct DeedMutation* mutations,
                              size_t mutation_count, const char* operation_id, uint64_t timeout_ms,
                              struct DeedOutcome** outcome);
struct DeedError* deed_wait_for_operation(struct DeedNode* node, const char* home_namespace,
                                          const char* operation_id, uint64_t timeout_ms,
                                          struct DeedOutcome** outcome);
struct DeedError* deed_abort_operation(struct DeedNode* node, const char* home_namespace,
                                       const char* operation_id, uint64_t timeout_ms,
                                       struct DeedOutcome** outcome);
// The same with deed::OperationRequest::first_name, which may be null.
struct DeedError* deed_wait_for_named_operation(struct DeedNode* node, const char* home_namespace,
                                                const char* operation_id, const char* first_name,
                                                uint64_t timeout_ms, struct DeedOutcome** outcome);
struct DeedError* deed_abort_named_operation(struct DeedNode* node, const char* home_namespace,
                                             const char* operation_id, const char* first_name,
                                             uint64_t timeout_ms, struct DeedOutcome** outcome);

struct DeedError* deed_resolve(struct DeedNode* node, const char* namespace_name, const char* name,
                               const char* version, uint64_t timeout_ms, struct DeedPart** part);
// `size` is the capacity of `buffer`, and becomes the number of bytes that were read.
struct DeedError* deed_read(struct DeedNode* node, const struct DeedPart* part, const char* path,
                            uint64_t offset, uint64_t timeout_ms, void* buffer, size_t* size);
struct DeedError* deed_list_parts(struct DeedNode* node, const char* namespace_name,
                                  const struct DeedListOptions* options, uint64_t timeout_ms,
                                  struct DeedPartPage** page);
// The added parts have their attributes.
struct DeedError* deed_read_changes(struct DeedNode* node, const char* namespace_name,
                                    const char* after, uint64_t timeout_ms,
                                    struct DeedChangePage** page);
struct DeedError* deed_get_properties(struct DeedNode* node, const char* namespace_name,
                                      uint64_t timeout_ms, struct DeedProperties** properties);

struct DeedError* deed_open_view(struct DeedNode* node, const char* namespace_name,
                                 uint64_t lease_ms, uint64_t timeout_ms, struct DeedView** view);
struct DeedError* deed_renew_view(struct DeedNode* node, const char* namespace_name,
                                  const char* view_id, uint64_t timeout_ms);
struct DeedError* deed_release_view(struct DeedNode* node, const char* namespace_name,
                                    const char* view_id, uint64_t timeout_ms);

#ifdef __cplusplus
}
#endif

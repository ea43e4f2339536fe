#include "c_api/c_inputs.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/errors.h"

namespace deed::c_api {
namespace {

Attributes ConvertAttributes(const DeedAttributes* input) {
  Attributes attributes;
  if (input != nullptr) {
    for (const DeedAttribute& entry : std::span(input->entries, input->count)) {
      attributes[ConvertString(entry.key)] = std::string_view(entry.value, entry.value_size);
    }
  }
  return attributes;
}

Status CheckAttributePointers(const DeedAttributes* input) {
  const auto lacks_value = [](const DeedAttribute& entry) {
    return entry.value == nullptr && entry.value_size > 0;
  };
  return input != nullptr && input->count > 0 &&
                 (input->entries == nullptr ||
                  std::ranges::any_of(std::span(input->entries, input->count), lacks_value))
             ? Status(StatusCode::kInvalidArgument,
                      "the entries and the values of attributes must not be null")
             : Status();
}

// Clears each field of `input` that it uses.
Result<Mutation> ExtractMutation(DeedMutation& input) {
  DEED_RETURN_IF_ERROR(CheckAttributePointers(input.attributes));
  if (input.properties != nullptr) {
    DEED_RETURN_IF_ERROR(CheckAttributePointers(&input.properties->attributes));
  }
  const auto take = [](auto& field) { return std::exchange(field, {}); };
  const auto take_string = [&](const char*& field) { return ConvertString(take(field)); };
  const auto take_condition = [&] { return ConvertOptionalString(take(input.if_version)); };
  const std::string type = ConvertString(input.type);
  const std::string namespace_name = ConvertString(input.namespace_name);
  if (type == "put") {
    const DeedUpload* upload = take(input.upload);
    return Mutation(Put{.namespace_name = namespace_name,
                        .name = take_string(input.name),
                        .upload = upload == nullptr ? nullptr : *upload->upload,
                        .if_version = take_condition(),
                        .overwrite = take(input.overwrite),
                        .attributes = ConvertAttributes(take(input.attributes)),
                        .is_empty = take(input.is_empty),
                        .ttl = ConvertDuration(take(input.ttl_ms), {}),
                        .is_background = take(input.is_background)});
  }
  if (type == "remove") {
    return Mutation(Remove{namespace_name, take_string(input.name), take_condition(),
                           take(input.ignore_missing)});
  }
  if (type == "require") {
    return Mutation(Require{namespace_name, take_string(input.name), take_condition()});
  }
  if (type == "rename") {
    return Mutation(Rename{namespace_name, take_string(input.name), take_string(input.to_name),
                           take_string(input.to_namespace), take_condition()});
  }
  if (type == "clone") {
    Clone clone{namespace_name, take_string(input.name), take_string(input.to_name),
                take_string(input.to_namespace), take_condition()};
    clone.overwrite = take(input.overwrite);
    clone.ignore_missing = take(input.ignore_missing);
    if (input.upload != nullptr) {
      clone.upload = *take(input.upload)->upload;
    }
    if (input.attributes != nullptr) {
      clone.attributes = ConvertAttributes(take(input.attributes));
    }
    return Mutation(std::move(clone));
  }
  if (type == "drop") {
    return Mutation(Drop{namespace_name, take_string(input.prefix), take(input.is_permanent)});
  }
  if (type == "snapshot") {
    return Mutation(Snapshot{namespace_name, take_string(input.to_namespace)});
  }
  if (type == "set_properties") {
    const DeedProperties* properties = take(input.properties);
    if (properties == nullptr) {
      return MakeError(StatusCode::kInvalidArgument, "the field properties is null");
    }
    return Mutation(
        SetProperties{namespace_name,
                      {ConvertAttributes(&properties->attributes), properties->max_shard_count,
                       ConvertString(properties->shard_key_delimiter),
                       std::chrono::milliseconds(properties->undo_period_ms)},
                      take_condition(),
                      take(input.overwrite)});
  }
  if (type == "require_properties") {
    return Mutation(RequireProperties{namespace_name, take_condition()});
  }
  if (type == "delete_namespace") {
    return Mutation(DeleteNamespace{namespace_name, take_condition(), take(input.is_permanent)});
  }
  if (type == "rename_namespace") {
    return Mutation(RenameNamespace{namespace_name, take_string(input.to_namespace)});
  }
  if (type == "exchange_namespaces") {
    return Mutation(ExchangeNamespaces{namespace_name, take_string(input.to_namespace)});
  }
  return MakeError(StatusCode::kInvalidArgument, "the type \"{}\" is unknown", type);
}

// A condition that was ignored would make a write unconditional.
Status CheckFieldsAreCleared(const DeedMutation& input) {
  const std::pair<std::string_view, bool> fields[] = {{"name", input.name},
                                                      {"to_namespace", input.to_namespace},
                                                      {"to_name", input.to_name},
                                                      {"if_version", input.if_version},
                                                      {"prefix", input.prefix},
                                                      {"upload", input.upload},
                                                      {"attributes", input.attributes},
                                                      {"properties", input.properties},
                                                      {"ttl_ms", input.ttl_ms},
                                                      {"overwrite", input.overwrite},
                                                      {"ignore_missing", input.ignore_missing},
                                                      {"is_empty", input.is_empty},
                                                      {"is_permanent", input.is_permanent},
                                                      {"is_background", input.is_background}};
  for (const auto& [name, is_set] : fields) {
    if (is_set) {
      return MakeError(StatusCode::kInvalidArgument, "a {} has no field {}", input.type, name);
    }
  }
  return {};
}

}  // namespace

std::string ConvertString(const char* text) { return text == nullptr ? "" : text; }

std::optional<std::string> ConvertOptionalString(const char* text) {
  return text == nullptr ? std::nullopt : std::optional<std::string>(text);
}

std::chrono::milliseconds ConvertDuration(uint64_t duration_ms,
                                          std::chrono::milliseconds default_duration) {
  return duration_ms == 0 ? default_duration
                          : std::chrono::milliseconds(std::min<uint64_t>(duration_ms, INT64_MAX));
}

Result<NodeOptions> ConvertNodeOptions(const DeedNodeOptions& input) {
  NodeOptions options;
  options.store = {.pool_url = ConvertString(input.pool_url),
                   .endpoint = ConvertString(input.endpoint),
                   .region = ConvertString(input.region),
                   .access_key_id = ConvertString(input.access_key_id),
                   .secret_access_key = ConvertString(input.secret_access_key),
                   .session_token = ConvertString(input.session_token)};
  const std::string mode = ConvertOptionalString(input.mode).value_or("server");
  if (mode == "transient") {
    options.mode = NodeMode::kTransient;
  } else if (mode == "read_only") {
    options.mode = NodeMode::kReadOnly;
  } else if (mode != "server") {
    return MakeError(StatusCode::kInvalidArgument,
                     "mode must be server, transient or read_only, not \"{}\"", mode);
  }
  options.server_id = ConvertString(input.server_id);
  options.peer_listen = ConvertString(input.peer_listen);
  options.peer_advertise = ConvertString(input.peer_advertise);
  options.zone = ConvertString(input.zone);
  options.memory_limit_bytes = input.memory_limit_bytes;
  if (input.buffer_limit_bytes != 0) {
    options.buffer_limit_bytes = input.buffer_limit_bytes;
  }
  options.cache_directory = ConvertString(input.cache_directory);
  if (input.cache_directory_limit_bytes != 0) {
    options.cache_directory_limit_bytes = input.cache_directory_limit_bytes;
  }
  options.collector.retention = ConvertDuration(input.gc_retention_ms, options.collector.retention);
  options.open_timeout = ConvertDuration(input.open_timeout_ms);
  return options;
}

Result<std::vector<Mutation>> ConvertMutations(std::span<const DeedMutation> inputs) {
  std::vector<Mutation> mutations;
  for (DeedMutation input : inputs) {
    Result<Mutation> mutation = ExtractMutation(input);
    const Status status = mutation.ok() ? CheckFieldsAreCleared(input) : mutation.status();
    if (!status.ok()) {
      return AddContext(status, fmt::format("mutations[{}]", mutations.size()));
    }
    mutations.push_back(*std::move(mutation));
  }
  return mutations;
}

}  // namespace deed::c_api

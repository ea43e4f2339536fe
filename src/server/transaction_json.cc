#include "server/transaction_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "server/field_reader.h"
#include "server/property_json.h"

namespace deed {
namespace {

// Reads the fields that Rename and Clone share.
template <typename Transfer>
Transfer ReadTransfer(FieldReader& fields) {
  return {.namespace_name = fields.ReadRequired("namespace"),
          .name = fields.ReadRequired("name"),
          .to_name = fields.ReadRequired("to_name"),
          .to_namespace = fields.ReadOptional("to_namespace").value_or(""),
          .if_version = fields.ReadOptional("if_version")};
}

Put ReadPut(FieldReader& fields, const UploadFinder& find_upload) {
  Put put{.namespace_name = fields.ReadRequired("namespace"),
          .name = fields.ReadRequired("name"),
          .if_version = fields.ReadOptional("if_version"),
          .overwrite = fields.ReadFlag("overwrite"),
          .attributes = fields.ReadAttributes().value_or(Attributes()),
          .is_empty = fields.ReadFlag("empty"),
          .ttl = std::chrono::milliseconds(fields.ReadUnsigned("ttl_ms").value_or(0)),
          .sequence = fields.ReadUnsigned("sequence").value_or(0),
          .is_background = fields.ReadFlag("background")};
  if (!put.is_empty) {
    put.upload = find_upload(fields.ReadRequired("upload_id"));
  } else if (fields.ReadOptional("upload_id")) {
    fields.Fail("empty", "excludes \"upload_id\"");
  }
  if (put.if_version && put.overwrite) {
    fields.Fail("overwrite", "excludes \"if_version\"");
  }
  return put;
}

Clone ReadClone(FieldReader& fields, const UploadFinder& find_upload) {
  auto clone = ReadTransfer<Clone>(fields);
  if (const std::optional<std::string> upload_id = fields.ReadOptional("upload_id")) {
    clone.upload.emplace(find_upload(*upload_id));
  }
  clone.remove_paths = fields.ReadStrings("remove_paths");
  clone.overwrite = fields.ReadFlag("overwrite");
  clone.attributes = fields.ReadAttributes();
  clone.sequence = fields.ReadUnsigned("sequence").value_or(0);
  return clone;
}

Concatenate ReadConcatenate(FieldReader& fields) {
  Concatenate concatenate{.namespace_name = fields.ReadRequired("namespace"),
                          .to_name = fields.ReadRequired("to_name"),
                          .to_namespace = fields.ReadOptional("to_namespace").value_or(""),
                          .overwrite = fields.ReadFlag("overwrite")};
  const Json* sources = fields.Find("sources", Json::value_t::array);
  if (sources == nullptr || !std::ranges::all_of(*sources, &Json::is_object)) {
    fields.Fail("sources", "must be an array of objects");
    return concatenate;
  }
  for (const Json& source : *sources) {
    FieldReader source_fields(source);
    concatenate.sources.push_back(
        {source_fields.ReadRequired("name"), source_fields.ReadOptional("if_version")});
    if (const Status status = source_fields.Finish(); !status.ok()) {
      fields.Fail("sources", "has an invalid entry: " + status.message());
    }
  }
  return concatenate;
}

Result<Mutation> DecodeMutation(const Json& json, const UploadFinder& find_upload) {
  if (!json.is_object()) {
    return MakeError(StatusCode::kInvalidArgument, "expected an object, got {}", json.type_name());
  }
  FieldReader fields(json);
  const std::string type = fields.ReadRequired("type");
  Mutation mutation;
  if (type == "put") {
    mutation = ReadPut(fields, find_upload);
  } else if (type == "remove") {
    mutation = Remove{fields.ReadRequired("namespace"), fields.ReadRequired("name"),
                      fields.ReadOptional("if_version"), fields.ReadFlag("ignore_missing")};
  } else if (type == "require") {
    mutation = Require{fields.ReadRequired("namespace"), fields.ReadRequired("name"),
                       fields.ReadOptional("if_version")};
  } else if (type == "concatenate") {
    mutation = ReadConcatenate(fields);
  } else if (type == "rename") {
    mutation = ReadTransfer<Rename>(fields);
  } else if (type == "clone") {
    mutation = ReadClone(fields, find_upload);
  } else if (type == "drop") {
    mutation =
        Drop{fields.ReadRequired("namespace"), fields.ReadOptional("prefix").value_or(""),
             fields.ReadFlag("permanent"), fields.ReadOptional("if_owner_prefix").value_or("")};
  } else if (type == "snapshot") {
    mutation = Snapshot{fields.ReadRequired("namespace"), fields.ReadRequired("to_namespace")};
  } else if (type == "set_properties") {
    mutation = SetProperties{fields.ReadRequired("namespace"), ReadPropertyFields(fields),
                             fields.ReadOptional("if_version"), fields.ReadFlag("overwrite")};
  } else if (type == "require_properties") {
    mutation =
        RequireProperties{fields.ReadRequired("namespace"), fields.ReadOptional("if_version")};
  } else if (type == "delete_namespace") {
    mutation = DeleteNamespace{fields.ReadRequired("namespace"), fields.ReadOptional("if_version"),
                               fields.ReadFlag("permanent")};
  } else if (type == "rename_namespace") {
    mutation =
        RenameNamespace{fields.ReadRequired("namespace"), fields.ReadRequired("to_namespace")};
  } else if (type == "exchange_namespaces") {
    mutation =
        ExchangeNamespaces{fields.ReadRequired("namespace"), fields.ReadRequired("to_namespace")};
  } else {
    fields.Fail(
        "type",
        fmt::format("must be put, remove, rename, clone, concatenate, require, drop, snapshot, "
                    "set_properties, require_properties, delete_namespace, rename_namespace or "
                    "exchange_namespaces, not {}",
                    QuoteText(type)));
    return fields.GetStatus();
  }
  DEED_RETURN_IF_ERROR(fields.Finish());
  return mutation;
}

}  // namespace

Result<std::vector<Mutation>> DecodeMutations(const Json& transaction,
                                              const UploadFinder& find_upload) {
  FieldReader fields(transaction);
  const Json* array = fields.Find("mutations", Json::value_t::array);
  if (array == nullptr || array->empty()) {
    fields.Fail("mutations", "must be an array of at least one mutation");
  }
  DEED_RETURN_IF_ERROR(fields.Finish());
  if (array->size() > kMaxMutationsPerTransaction) {
    return MakeError(StatusCode::kTooLarge, "field \"mutations\" has {} entries; the limit is {}",
                     array->size(), kMaxMutationsPerTransaction);
  }
  std::vector<Mutation> mutations;
  mutations.reserve(array->size());
  for (const Json& json : *array) {
    Result<Mutation> mutation = DecodeMutation(json, find_upload);
    if (!mutation.ok()) {
      return AddContext(mutation.status(), fmt::format("mutations[{}]", mutations.size()));
    }
    mutations.push_back(*std::move(mutation));
  }
  return mutations;
}

Result<Snapshot> DecodeSnapshot(const std::string& namespace_name, const Json& body) {
  FieldReader fields(body);
  Snapshot snapshot{namespace_name, fields.ReadRequired("to_namespace")};
  DEED_RETURN_IF_ERROR(fields.Finish());
  return snapshot;
}

Result<RestoreRequest> DecodeRestore(const std::string& namespace_name, const Json& body) {
  FieldReader fields(body);
  RestoreRequest request{.namespace_name = namespace_name,
                         .to_namespace = fields.ReadOptional("to_namespace").value_or(""),
                         .revision = fields.ReadOptional("revision").value_or(""),
                         .prefix = fields.ReadOptional("prefix").value_or(""),
                         .start_after = fields.ReadOptional("start_after").value_or(""),
                         .keeps_existing = fields.ReadFlag("keep_existing"),
                         .is_dry_run = fields.ReadFlag("dry_run"),
                         .restarts = fields.ReadFlag("restart")};
  if (const Json* time_ms = fields.Find("time_ms", Json::value_t::number_unsigned)) {
    request.time_ms = time_ms->get<uint64_t>();
  }
  const std::optional<std::string> before = fields.ReadOptional("before");
  DEED_RETURN_IF_ERROR(fields.Finish());
  if (before) {
    DEED_ASSIGN_OR_RETURN(request.before, OperationId::Parse(*before));
  }
  return request;
}

}  // namespace deed

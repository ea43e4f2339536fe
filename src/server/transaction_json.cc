#include "server/transaction_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"

namespace deed {
namespace {

// Reads the fields of one object, and keeps the first error for Finish.
class FieldReader {
 public:
  explicit FieldReader(const Json& object) : object_(object) {}

  const Json* Find(std::string_view key, Json::value_t type) {
    known_keys_.push_back(key);
    const auto field = object_.find(key);
    if (field == object_.end() || field->is_null()) {
      return nullptr;
    }
    if (field->type() != type) {
      Fail(key,
           fmt::format("must have type {}, not {}", Json(type).type_name(), field->type_name()));
      return nullptr;
    }
    return &*field;
  }

  std::optional<std::string> ReadOptional(std::string_view key) {
    const Json* field = Find(key, Json::value_t::string);
    if (field == nullptr) {
      return std::nullopt;
    }
    if (field->get_ref<const std::string&>().empty()) {
      Fail(key, "must not be empty");
    }
    return field->get<std::string>();
  }

  std::string ReadRequired(std::string_view key) {
    std::optional<std::string> value = ReadOptional(key);
    if (!value) {
      Fail(key, "is required");
    }
    return std::move(value).value_or("");
  }

  bool ReadFlag(std::string_view key) {
    const Json* field = Find(key, Json::value_t::boolean);
    return field != nullptr && field->get<bool>();
  }

  std::vector<std::string> ReadStrings(std::string_view key) {
    const Json* field = Find(key, Json::value_t::array);
    if (field == nullptr) {
      return {};
    }
    if (!std::ranges::all_of(*field, &Json::is_string)) {
      Fail(key, "must contain only strings");
      return {};
    }
    return field->get<std::vector<std::string>>();
  }

  std::optional<Attributes> ReadAttributes() {
    const Json* field = Find("attributes", Json::value_t::object);
    if (field == nullptr) {
      return std::nullopt;
    }
    if (!std::ranges::all_of(*field, &Json::is_string)) {
      Fail("attributes", "must have only strings as values");
      return std::nullopt;
    }
    return field->get<Attributes>();
  }

  void Fail(std::string_view key, std::string_view problem) {
    if (status_.ok()) {
      status_ = MakeError(StatusCode::kInvalidArgument, "field \"{}\" {}", key, problem);
    }
  }

  const Status& GetStatus() const { return status_; }

  // Reports a field that was not read before any other error, which it probably caused.
  Status Finish() const {
    for (const auto& field : object_.items()) {
      if (std::ranges::find(known_keys_, field.key()) == known_keys_.end()) {
        return MakeError(StatusCode::kInvalidArgument, "unknown field {}; expected one of: {}",
                         QuoteText(field.key()), fmt::join(known_keys_, ", "));
      }
    }
    return status_;
  }

 private:
  const Json& object_;
  std::vector<std::string_view> known_keys_;
  Status status_;
};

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
          .upload = find_upload(fields.ReadRequired("upload_id")),
          .if_version = fields.ReadOptional("if_version"),
          .overwrite = fields.ReadFlag("overwrite"),
          .attributes = fields.ReadAttributes().value_or(Attributes())};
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
    mutation = Drop{fields.ReadRequired("namespace"), fields.ReadOptional("prefix").value_or(""),
                    fields.ReadFlag("permanent")};
  } else if (type == "snapshot") {
    mutation = Snapshot{fields.ReadRequired("namespace"), fields.ReadRequired("to_namespace")};
  } else {
    fields.Fail(
        "type",
        fmt::format(
            "must be put, remove, rename, clone, concatenate, require, drop or snapshot, not {}",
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
                         .is_dry_run = fields.ReadFlag("dry_run")};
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

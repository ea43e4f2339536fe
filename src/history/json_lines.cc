#include "history/json_lines.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <type_traits>

#include "base/errors.h"
#include "base/names.h"
#include "history/enum_names.h"

namespace deed::history {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<std::string_view, 5> kEventNames = {"try", "resolve", "listing", "read",
                                                         "changes"};

std::span<const std::string_view> GetNames(MutationType /*value*/) { return kMutationTypeNames; }
std::span<const std::string_view> GetNames(TryKind /*value*/) { return kTryKindNames; }
std::span<const std::string_view> GetNames(Outcome /*value*/) { return kOutcomeNames; }

// Each VisitFields lists the fields of one type, for both directions. An optional field is omitted
// when it has its default value.
void VisitFields(Interval& interval, auto& fields) {
  fields.Require("start_ns", interval.start_ns);
  fields.Require("end_ns", interval.end_ns);
}

void VisitFields(Mutation& mutation, auto& fields) {
  fields.Require("type", mutation.type);
  fields.Require("namespace", mutation.namespace_name);
  fields.Allow("name", mutation.name);
  fields.Allow("to_namespace", mutation.to_namespace);
  fields.Allow("to_name", mutation.to_name);
  fields.Allow("if_version", mutation.if_version);
  fields.Allow("overwrite", mutation.is_overwrite);
  fields.Allow("derived", mutation.is_derived);
  fields.Allow("content", mutation.content);
  fields.Allow("ignore_missing", mutation.ignores_missing);
  fields.Allow("may_drop_missing_path", mutation.may_drop_missing_path);
}

void VisitFields(OperationTry& call, auto& fields) {
  VisitFields(call.interval, fields);
  fields.Require("operation_id", call.operation_id);
  fields.Require("kind", call.kind);
  fields.Require("server_id", call.server_id);
  fields.Allow("mutations", call.mutations);
  fields.Require("outcome", call.outcome);
  fields.Allow("reason", call.reason);
  fields.Allow("versions", call.versions);
}

void VisitFields(ObservedPart& part, auto& fields) {
  fields.Require("name", part.name);
  fields.Require("version", part.version);
  fields.Require("owner", part.owner);
  fields.Require("operation_id", part.operation_id);
  fields.Require("manifest_id", part.manifest_id);
}

void VisitFields(Resolve& resolve, auto& fields) {
  VisitFields(resolve.interval, fields);
  fields.Require("namespace", resolve.namespace_name);
  fields.Require("name", resolve.name);
  fields.Allow("part", resolve.part);
}

void VisitFields(Listing& listing, auto& fields) {
  VisitFields(listing.interval, fields);
  fields.Require("namespace", listing.namespace_name);
  fields.Allow("prefix", listing.prefix);
  fields.Allow("start_after", listing.start_after);
  fields.Require("parts", listing.parts);
  fields.Allow("truncated", listing.is_truncated);
  fields.Allow("revision", listing.revision);
}

void VisitFields(RemovedPart& part, auto& fields) {
  fields.Require("name", part.name);
  fields.Require("version", part.version);
}

void VisitFields(ChangeEntry& entry, auto& fields) {
  fields.Require("operation_id", entry.operation_id);
  fields.Require("added", entry.added);
  fields.Require("removed", entry.removed);
}

void VisitFields(Changes& changes, auto& fields) {
  VisitFields(changes.interval, fields);
  fields.Require("namespace", changes.namespace_name);
  fields.Require("after", changes.after);
  fields.Require("revision", changes.revision);
  fields.Require("changes", changes.entries);
}

void VisitFields(Read& read, auto& fields) {
  VisitFields(read.interval, fields);
  fields.Require("namespace", read.namespace_name);
  fields.Require("name", read.name);
  fields.Require("version", read.version);
  fields.Allow("content", read.content);
}

template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;
template <typename T>
concept NamedEnum = requires(T value) { GetNames(value); };
template <typename T>
concept Record = std::same_as<T, Mutation> || std::same_as<T, ObservedPart> ||
                 std::same_as<T, RemovedPart> || std::same_as<T, ChangeEntry>;

struct FieldWriter {
  template <typename T>
  void Require(const char* key, T& value) {
    object[key] = Encode(value);
  }

  template <typename T>
  void Allow(const char* key, T& value) {
    if (value != T{}) {
      Require(key, value);
    }
  }

  template <typename T>
  static Json Encode(T& value) {
    if constexpr (Optional<T>) {
      return value ? Encode(*value) : Json();
    } else if constexpr (Vector<T>) {
      Json array = Json::array();
      for (auto& element : value) {
        array.push_back(Encode(element));
      }
      return array;
    } else if constexpr (Record<T>) {
      FieldWriter writer;
      VisitFields(value, writer);
      return std::move(writer.object);
    } else if constexpr (NamedEnum<T>) {
      return GetNames(value)[std::to_underlying(value)];
    } else if constexpr (std::same_as<T, OperationId>) {
      return value.ToString();
    } else {
      return value;
    }
  }

  Json object = Json::object();
};

Result<size_t> FindName(std::span<const std::string_view> names, const Json& json) {
  const auto name = std::ranges::find(names, json.is_string() ? json.get<std::string>() : "");
  if (name == names.end()) {
    return MakeError(StatusCode::kInvalidArgument, "must be one of {}", Json(names).dump());
  }
  return name - names.begin();
}

// Keeps the first error.
struct FieldReader {
  template <typename T>
  void Require(const char* key, T& value) {
    if (status.ok() && !object.contains(key)) {
      status = MakeError(StatusCode::kInvalidArgument, "{} is missing", key);
    }
    Allow(key, value);
  }

  template <typename T>
  void Allow(const char* key, T& value) {
    if (const auto field = object.find(key); status.ok() && field != object.end()) {
      const Status error = Decode(*field, value);
      status = error.ok() ? error : AddContext(error, key);
    }
  }

  static Status CheckType(bool is_valid, std::string_view expected_type) {
    return is_valid ? Status()
                    : MakeError(StatusCode::kInvalidArgument, "must be {}", expected_type);
  }

  template <typename T>
  static Status Decode(const Json& json, T& value) {
    if constexpr (Optional<T>) {
      return json.is_null() ? Status() : Decode(json, value.emplace());
    } else if constexpr (Vector<T>) {
      DEED_RETURN_IF_ERROR(CheckType(json.is_array(), "an array"));
      for (const Json& element : json) {
        DEED_RETURN_IF_ERROR(Decode(element, value.emplace_back()));
      }
    } else if constexpr (NamedEnum<T>) {
      DEED_ASSIGN_OR_RETURN(const size_t position, FindName(GetNames(value), json));
      value = static_cast<T>(position);
    } else if constexpr (std::same_as<T, OperationId>) {
      DEED_ASSIGN_OR_RETURN(value,
                            OperationId::Parse(json.is_string() ? json.get<std::string>() : ""));
    } else if constexpr (std::is_aggregate_v<T>) {
      FieldReader reader{.object = json};
      VisitFields(value, reader);
      return reader.status;
    } else {
      DEED_RETURN_IF_ERROR(std::same_as<T, std::string> ? CheckType(json.is_string(), "a string")
                           : std::same_as<T, bool>
                               ? CheckType(json.is_boolean(), "a boolean")
                               : CheckType(json.is_number_integer(), "an integer"));
      json.get_to(value);
    }
    return {};
  }

  const Json& object;
  Status status;
};

}  // namespace

void AppendJsonLine(const Event& event, std::string& output) {
  FieldWriter writer;
  writer.object["event"] = kEventNames[event.index()];
  // VisitFields also serves the reader, so it takes mutable fields. The writer changes none.
  std::visit([&](auto& alternative) { VisitFields(alternative, writer); },
             const_cast<Event&>(event));  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  output += writer.object.dump(-1, ' ', false, Json::error_handler_t::replace);
  output += '\n';
}

Result<Event> ParseJsonLine(std::string_view line) {
  const Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) {
    return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                     QuoteText(line));
  }
  const Result<size_t> position =
      FindName(kEventNames, json.contains("event") ? json["event"] : Json());
  if (!position.ok()) {
    return AddContext(position.status(), "event");
  }
  Event event =
      std::array<Event, 5>{OperationTry(), Resolve(), Listing(), Read(), Changes()}[*position];
  DEED_RETURN_IF_ERROR(std::visit(
      [&](auto& alternative) {
        DEED_RETURN_IF_ERROR(FieldReader::Decode(json, alternative));
        return alternative.interval.start_ns <= alternative.interval.end_ns
                   ? Status()
                   : MakeError(StatusCode::kInvalidArgument, "end_ns is less than start_ns");
      },
      event));
  return event;
}

Status ReadJsonLines(std::istream& input, const std::function<void(const Event&)>& on_event) {
  const auto buffer =
      std::make_unique_for_overwrite<char[]>(kMaxLineBytes + 1);  // NOLINT(*-c-arrays)
  for (uint64_t line_number = 1; !input.eof(); ++line_number) {
    if (!input.getline(buffer.get(), kMaxLineBytes + 1) && !input.eof()) {
      return MakeError(StatusCode::kInvalidArgument, "line {} is unreadable or exceeds {} bytes",
                       line_number, kMaxLineBytes);
    }
    const std::string_view line(buffer.get(), input.gcount() - (input.eof() ? 0 : 1));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) {
      continue;
    }
    const Result<Event> event = ParseJsonLine(line);
    if (!event.ok()) {
      return AddContext(event.status(), fmt::format("line {}", line_number));
    }
    on_event(*event);
  }
  return {};
}

}  // namespace deed::history

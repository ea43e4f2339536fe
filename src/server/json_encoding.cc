#include "server/json_encoding.h"

#include <utility>

namespace deed {
namespace {

Json EncodePartInfo(const PartInfo& info) {
  return {{"name", info.name},
          {"version", info.version},
          {"owner", info.owner},
          {"operation_id", info.operation_id.ToString()},
          {"manifest_id", info.manifest_id},
          {"size", info.size},
          {"commit_time_ms", info.commit_time_ms}};
}

}  // namespace

Json EncodeResult(const Outcome& outcome) {
  Json json;
  json["outcome"] = GetOutcomeName(outcome.kind);
  json["operation_id"] = outcome.operation_id.ToString();
  json["namespace"] = outcome.home_namespace;
  if (outcome.kind == OutcomeKind::kCommitted) {
    Json& parts = json["parts"] = Json::array();
    for (const BoundName& bound : outcome.parts) {
      Json& part = parts.emplace_back();
      part["namespace"] = bound.namespace_name;
      part["name"] = bound.name;
      part["version"] = bound.version;
    }
  } else {
    json["reason"] = GetReasonName(outcome.reason);
    json["message"] = outcome.message;
  }
  if (outcome.mutation_index) {
    json["mutation_index"] = *outcome.mutation_index;
  }
  if (outcome.evidence) {
    Json& evidence = json["evidence"];
    evidence["segment_key"] = outcome.evidence->segment_key;
    evidence["attempt_id"] = outcome.evidence->attempt_id;
  }
  if (outcome.horizon_ms != 0) {
    json["horizon_ms"] = outcome.horizon_ms;
  }
  return json;
}

Json EncodeResult(const Part& part) {
  Json json = EncodePartInfo(part.info);
  json["namespace"] = part.namespace_name;
  if (!part.attributes.empty()) {
    json["attributes"] = part.attributes;
  }
  Json& files = json["files"] = Json::array();
  for (const FileInfo& info : part.files) {
    Json& file = files.emplace_back();
    file["path"] = info.path;
    file["size"] = info.size;
  }
  return json;
}

Json EncodeResult(const PartPage& page) {
  Json json = {{"parts", Json::array()}, {"truncated", page.is_truncated}};
  for (const PartInfo& info : page.parts) {
    json["parts"].push_back(EncodePartInfo(info));
  }
  if (!page.common_prefixes.empty()) {
    json["common_prefixes"] = page.common_prefixes;
  }
  return json;
}

Json EncodeResult(const NamespacePage& page) {
  return {{"namespaces", page.namespace_names}, {"truncated", page.is_truncated}};
}

Json EncodeResult(const NodeStatus& status) {
  return {{"server_id", status.server_id},
          {"pool_id", status.pool_id},
          {"log_id", status.log_id},
          {"peer_address", status.peer_address},
          {"epoch", status.epoch},
          {"pending_operation_count", status.pending_operation_count},
          {"buffered_bytes", status.buffered_bytes},
          {"led_namespaces", status.led_namespaces},
          {"counters", status.counters}};
}

}  // namespace deed

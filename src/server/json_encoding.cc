#include "server/json_encoding.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "server/attribute_json.h"
#include "server/json_writer.h"
#include "server/property_json.h"

namespace deed {
namespace {

// An object copies all of its values whenever it grows.
Json CreateObject(size_t max_field_count) {
  Json json = Json::object();
  json.get_ref<Json::object_t&>().reserve(max_field_count);
  return json;
}

Json EncodePartInfo(const PartInfo& info) {
  Json json = CreateObject(12);
  json["name"] = info.name;
  json["version"] = info.version;
  json["owner"] = info.owner;
  json["operation_id"] = info.operation_id.ToString();
  json["manifest_id"] = info.manifest_id;
  json["size"] = info.size;
  json["commit_time_ms"] = info.commit_time_ms;
  json["sequence"] = info.sequence;
  if (info.ttl_ms != 0) {
    json["ttl_ms"] = info.ttl_ms;
  }
  if (info.attributes) {
    json["attributes"] = EncodeAttributes(*info.attributes);
  }
  return json;
}

Json EncodeMember(const MemberStatus& member) {
  constexpr std::array kLogStateNames = {"absent", "open", "fenced", "retired"};
  Json json = {{"server_id", member.server_id},
               {"mode", member.is_server ? "server" : "transient"},
               {"peer_address", member.peer_address},
               {"log_id", member.log_id},
               {"log_state", kLogStateNames.at(std::to_underlying(member.log_state))},
               {"reachable", member.report.has_value()}};
  if (!member.unreachable_reason.empty()) {
    json["unreachable_reason"] = member.unreachable_reason;
  }
  if (member.report) {
    json.update({{"epoch", member.report->epoch},
                 {"led_namespace_count", member.report->led_namespace_count},
                 {"pending_operation_count", member.report->pending_operation_count},
                 {"stalled", member.report->is_stalled},
                 {"degraded", member.report->is_degraded},
                 {"leaving", member.report->is_leaving},
                 {"degraded_reason", member.report->degraded_reason},
                 {"limits", Json::array()}});
    for (const ThroughputLimit& limit : member.report->limits) {
      json["limits"].push_back(
          {{"resource", limit.resource}, {"requests_per_second", limit.requests_per_second}});
    }
  }
  return json;
}

// Returns the newest changes of all `members`, oldest first.
Json EncodeChanges(const std::vector<MemberStatus>& members) {
  constexpr size_t kMaxChangeCount = 1000;
  std::vector<const PlacementChange*> changes;
  for (const MemberStatus& member : members) {
    if (member.report) {
      for (const PlacementChange& change : member.report->changes) {
        changes.push_back(&change);
      }
    }
  }
  std::ranges::sort(changes, {}, &PlacementChange::time_ms);
  Json json = Json::array();
  for (const PlacementChange* change :
       std::span(changes).last(std::min(changes.size(), kMaxChangeCount))) {
    json.push_back({{"time_ms", change->time_ms},
                    {"kind", change->kind},
                    {"namespace", change->namespace_name},
                    {"description", change->description},
                    {"reason", change->reason}});
  }
  return json;
}

}  // namespace

std::string FormatResult(const Outcome& outcome) {
  constexpr size_t kTypicalBytesWithoutParts = 400;
  JsonWriter json(kTypicalBytesWithoutParts + EstimateResponseBytes(outcome));
  json.BeginObject();
  json.AddString("outcome", GetOutcomeName(outcome.kind));
  json.AddString("operation_id", outcome.operation_id.ToString());
  json.AddString("namespace", outcome.home_namespace);
  if (outcome.kind == OutcomeKind::kCommitted) {
    json.BeginArray("parts");
    for (const BoundName& bound : outcome.parts) {
      json.BeginObject();
      json.AddString("namespace", bound.namespace_name);
      json.AddString("name", bound.name);
      json.AddString("version", bound.version);
      json.AddInteger("sequence", bound.sequence);
      json.EndObject();
    }
    json.EndArray();
    json.AddString("revision", outcome.revision);
  } else {
    json.AddString("reason", GetReasonName(outcome.reason));
    json.AddString("message", outcome.message);
  }
  if (!outcome.principal.empty()) {
    json.AddString("principal", outcome.principal);
  }
  if (outcome.mutation_index) {
    json.AddInteger("mutation_index", *outcome.mutation_index);
  }
  if (outcome.evidence) {
    json.BeginObject("evidence");
    json.AddString("segment_key", outcome.evidence->segment_key);
    json.AddString("attempt_id", outcome.evidence->attempt_id);
    json.EndObject();
  }
  if (outcome.first_name) {
    json.AddString("first_name", *outcome.first_name);
  }
  if (outcome.horizon_ms != 0) {
    json.AddInteger("horizon_ms", outcome.horizon_ms);
  }
  json.EndObject();
  return std::move(json).TakeLine();
}

Json EncodeResult(const Outcome& outcome) { return Json::parse(FormatResult(outcome)); }

uint64_t EstimateResponseBytes(const Outcome& outcome) {
  constexpr uint64_t kBytesPerEntry = 72;
  uint64_t bytes = 0;
  for (const BoundName& bound : outcome.parts) {
    bytes +=
        kBytesPerEntry + bound.namespace_name.size() + bound.name.size() + bound.version.size();
  }
  return bytes;
}

Json EncodeResult(const VersionedProperties& versioned) {
  Json json = {{"version", versioned.version}};
  json.update(EncodePropertyFields(versioned.properties));
  return json;
}

Json EncodeResult(const Part& part) {
  Json json = EncodePartInfo(part.info);
  json["namespace"] = part.namespace_name;
  if (!part.attributes.empty()) {
    json["attributes"] = EncodeAttributes(part.attributes);
  }
  Json& files = json["files"] = Json::array();
  for (const FileInfo& info : part.files) {
    Json& file = files.emplace_back(CreateObject(2));
    file["path"] = info.path;
    file["size"] = info.size;
  }
  return json;
}

Json EncodeResult(const PartPage& page) {
  Json json = {
      {"parts", Json::array()}, {"truncated", page.is_truncated}, {"revision", page.revision}};
  if (page.is_truncated) {
    json["next_page_token"] = page.next_page_token;
  }
  for (const PartInfo& info : page.parts) {
    json["parts"].push_back(EncodePartInfo(info));
  }
  if (!page.common_prefixes.empty()) {
    json["common_prefixes"] = page.common_prefixes;
  }
  return json;
}

Json EncodeResult(const ResolvedParts& parts) {
  Json json = {{"parts", Json::array()}};
  for (const std::optional<Part>& part : parts) {
    json["parts"].push_back(part ? EncodeResult(*part) : Json());
  }
  return json;
}

Json EncodeResult(const ChangePage& page) {
  Json json = {{"revision", page.revision}, {"changes", Json::array()}};
  for (const ChangeEntry& change : page.changes) {
    Json entry = {{"operation_id", change.operation_id.ToString()},
                  {"principal", change.principal},
                  {"commit_time_ms", change.commit_time_ms},
                  {"added", Json::array()},
                  {"removed", Json::array()}};
    if (change.are_parts_omitted) {
      entry["parts_omitted"] = true;
    }
    if (change.dropped_prefix) {
      entry["dropped_prefix"] = *change.dropped_prefix;
    }
    for (const PartInfo& info : change.added) {
      entry["added"].push_back(EncodePartInfo(info));
    }
    for (const RemovedPart& part : change.removed) {
      entry["removed"].push_back({{"name", part.name}, {"version", part.version}});
    }
    json["changes"].push_back(std::move(entry));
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
          {"admission",
           {{"reason", status.admission.reason},
            {"requests_per_second", status.admission.requests_per_second},
            {"queue_delay_ms", status.admission.queue_delay_ms},
            {"queued_request_count", status.admission.queued_request_count}}},
          {"oldest_pending_operation_age_ms", status.oldest_pending_operation_age_ms},
          {"unresolved_segment_count", status.unresolved_segment_count},
          {"oldest_unresolved_segment_age_ms", status.oldest_unresolved_segment_age_ms},
          {"memory_limit_bytes", status.memory_limit_bytes},
          {"buffer_limit_bytes", status.buffer_limit_bytes},
          {"cache_limit_bytes", status.cache_limit_bytes},
          {"catalog_limit_bytes", status.catalog_limit_bytes},
          {"buffered_bytes", status.buffered_bytes},
          {"cached_bytes", status.cached_bytes},
          {"degraded", !status.degraded_reason.empty()},
          {"led_namespaces", status.led_namespaces},
          {"counters", status.counters}};
}

Json EncodeResult(const CollectorStatus& status) {
  return {{"announced_round", status.announced_round},
          {"committed_round", status.committed_round},
          {"round_duration_ms", status.round_duration_ms},
          {"retention_ms", status.retention_ms},
          {"paused", status.is_paused},
          {"stopped", status.is_stopped},
          {"live_object_count", status.live_object_count},
          {"logical_bytes", status.logical_bytes},
          {"physical_bytes", status.physical_bytes},
          {"reclaimable_bytes", status.reclaimable_bytes},
          {"unerased_bytes", status.unerased_bytes},
          {"backlog_object_count", status.backlog_object_count},
          {"index_run_count", status.index_run_count},
          {"unretired_log_count", status.unretired_log_count},
          {"blocker", status.blocker},
          {"last_error", status.last_error}};
}

Json EncodeFleet(const std::vector<MemberStatus>& members, const CollectorStatus& collector) {
  Json json = {{"members", Json::array()},
               {"collector", EncodeResult(collector)},
               {"placement_changes", EncodeChanges(members)}};
  for (const MemberStatus& member : members) {
    json["members"].push_back(EncodeMember(member));
  }
  return json;
}

}  // namespace deed

#include "server/view_json.h"

#include <string>
#include <utility>

#include "server/json_encoding.h"

namespace deed {

Json EncodeResult(const View& view) {
  Json json = {{"view_id", view.id},
               {"namespace", view.namespace_name},
               {"revision", view.revision},
               {"lease_ms", view.lease.count()},
               {"renewal_time_ms", view.renewal_time_ms},
               {"opening_time_ms", view.opening_time_ms}};
  if (view.properties) {
    json["properties"] = EncodeResult(*view.properties);
  }
  return json;
}

Json EncodeResult(const ViewList& list) {
  Json json = {{"views", Json::array()}, {"drops", Json::array()}};
  for (const View& view : list.views) {
    json["views"].push_back(EncodeResult(view));
  }
  for (const RestorableDrop& drop : list.drops) {
    json["drops"].push_back({{"operation_id", drop.operation_id.ToString()},
                             {"prefixes", drop.prefixes},
                             {"time_ms", drop.time_ms},
                             {"expiry_time_ms", drop.expiry_time_ms}});
  }
  return json;
}

Json EncodeResult(const RestoreReport& report) {
  Json json = {{"revision", report.revision},
               {"part_count", report.part_count},
               {"size", report.size_bytes},
               {"skipped_part_count", report.skipped_part_count},
               {"copied_part_count", report.copied_part_count},
               {"copied_bytes", report.copied_bytes}};
  if (report.state_time_ms != 0) {
    json["state_time_ms"] = report.state_time_ms;
  }
  if (report.expiry_time_ms != 0) {
    json["expiry_time_ms"] = report.expiry_time_ms;
  }
  return json;
}

Json EncodeRelease(const ViewRequest& request, bool was_open) {
  return {
      {"view_id", request.view_id}, {"namespace", request.namespace_name}, {"was_open", was_open}};
}

Json EncodeRestoreBody(const RestoreRequest& request) {
  Json json = {{"keep_existing", request.keeps_existing},
               {"dry_run", request.is_dry_run},
               {"restart", request.restarts}};
  const std::string before = request.before ? request.before->ToString() : "";
  for (const auto& [key, value] : {std::pair("to_namespace", &request.to_namespace),
                                   {"before", &before},
                                   {"revision", &request.revision},
                                   {"prefix", &request.prefix},
                                   {"start_after", &request.start_after}}) {
    if (!value->empty()) {
      json[key] = *value;
    }
  }
  if (request.time_ms) {
    json["time_ms"] = *request.time_ms;
  }
  return json;
}

uint64_t EstimateResponseBytes(const ViewList& list) {
  constexpr uint64_t kBytesPerEntry = 128;
  uint64_t bytes = kBytesPerEntry * (list.views.size() + list.drops.size());
  for (const View& view : list.views) {
    bytes += view.namespace_name.size() + view.id.size() + view.revision.size();
  }
  for (const RestorableDrop& drop : list.drops) {
    for (const std::string& prefix : drop.prefixes) {
      bytes += prefix.size() + 3;  // With its quotes and a comma.
    }
  }
  return bytes;
}

}  // namespace deed

// Converts the arguments of the C interface.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "deed/c_api.h"
#include "deed/node.h"

struct DeedNode {
  deed::Node* node;
};

struct DeedPartWriter {
  deed::PartWriter* writer;
  deed::Status* first_error;  // `writer` does not know of a call with invalid arguments.
};

struct DeedUpload {
  const deed::Upload* upload;
};

namespace deed::c_api {

std::string ConvertString(const char* text);
std::optional<std::string> ConvertOptionalString(const char* text);
std::chrono::milliseconds ConvertDuration(
    uint64_t duration_ms, std::chrono::milliseconds default_duration = kDefaultTimeout);
Result<NodeOptions> ConvertNodeOptions(const DeedNodeOptions& input);
Result<std::vector<Mutation>> ConvertMutations(std::span<const DeedMutation> inputs);

}  // namespace deed::c_api

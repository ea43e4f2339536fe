// The fuzz targets, and the input format that they share.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

namespace deed::fuzz {

using Seeds = std::vector<std::string>;

struct Target {
  std::string_view name;
  // Returns the parser's error. Only a crash, a hang or a huge allocation is a finding. A target
  // supplies valid checksums itself, so that its input reaches the code behind them.
  Status (*run)(std::string_view input);
  // Returns valid inputs.
  Seeds (*create_seeds)();
};

std::vector<Target> GetFormatTargets();
std::vector<Target> GetPoolTargets();
std::vector<Target> GetRequestTargets();
std::vector<Target> GetStreamTargets();
std::vector<Target> GetAllTargets();

// An input with several fields separates them with a marker, which a mutation seldom damages.
std::string JoinFields(const std::vector<std::string>& fields);

// Appends empty fields up to `min_count`.
std::vector<std::string> SplitFields(std::string_view input, size_t min_count);

// Returns the serialization of the message that `text` describes in the protobuf text format.
std::string EncodeText(const std::string& text, google::protobuf::Message&& message);

inline Status RequireAccepted(bool is_accepted) {
  return is_accepted ? Status() : Status(StatusCode::kInvalidArgument, "the input is rejected");
}

}  // namespace deed::fuzz

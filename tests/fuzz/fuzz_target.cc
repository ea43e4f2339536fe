#include "tests/fuzz/fuzz_target.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/text_format.h>

#include <algorithm>

#include "base/bytes.h"

namespace deed::fuzz {
namespace {

constexpr const char* kFieldSeparator = "<|>";

}  // namespace

std::vector<Target> GetAllTargets() {
  std::vector<Target> targets;
  for (const auto get : {GetFormatTargets, GetPoolTargets, GetRequestTargets, GetStreamTargets}) {
    std::ranges::copy(get(), std::back_inserter(targets));
  }
  return targets;
}

std::string JoinFields(const std::vector<std::string>& fields) {
  return absl::StrJoin(fields, kFieldSeparator);
}

std::vector<std::string> SplitFields(std::string_view input, size_t min_count) {
  std::vector<std::string> fields = absl::StrSplit(ToAbslView(input), kFieldSeparator);
  fields.resize(std::max(fields.size(), min_count));
  return fields;
}

std::string EncodeText(const std::string& text, google::protobuf::Message&& message) {
  DEED_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message.SerializeAsString();
}

}  // namespace deed::fuzz

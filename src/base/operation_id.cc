#include "deed/operation_id.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kTimestampBytes = 6;
constexpr size_t kVersionIndex = 6;
constexpr size_t kVariantIndex = 8;

}  // namespace

Result<OperationId> OperationId::Parse(std::string_view text) {
  if (const auto bytes = DecodeHex(absl::StrReplaceAll(ToAbslView(text), {{"-", ""}}))) {
    const OperationId id{CopyBytes<16>(*bytes)};
    if (id == Create(id.GetTimestampMs(), id.bytes) &&
        id.ToString() == absl::AsciiStrToLower(ToAbslView(text))) {
      return id;
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "operation id must be a UUIDv7 such as 0194a0c2-7b1e-7c3d-8e4f-5a6b7c8d9e0f");
}

OperationId OperationId::Create(uint64_t timestamp_ms, std::array<uint8_t, 16> random_bytes) {
  std::string timestamp;
  AppendBigEndian(timestamp_ms, kTimestampBytes, timestamp);
  OperationId id{random_bytes};
  std::ranges::copy(timestamp, id.bytes.begin());
  id.bytes[kVersionIndex] = (id.bytes[kVersionIndex] & 0x0f) | 0x70;
  id.bytes[kVariantIndex] = (id.bytes[kVariantIndex] & 0x3f) | 0x80;
  return id;
}

std::string OperationId::ToString() const {
  std::string text = EncodeHex(ViewBytes(bytes));
  for (const size_t index : {8, 13, 18, 23}) {
    text.insert(index, 1, '-');
  }
  return text;
}

uint64_t OperationId::GetTimestampMs() const {
  return ParseBigEndian(ViewBytes(bytes).substr(0, kTimestampBytes));
}

}  // namespace deed

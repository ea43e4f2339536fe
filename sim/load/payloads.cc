#include "sim/load/payloads.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "data/part_encoder.h"
#include "data/staged_upload.h"

namespace deed::sim::load {
namespace {

constexpr double kSizeClassesPerDoubling = 16;

class InlineUpload final : public StagedUpload {
 public:
  explicit InlineUpload(InlinePart part)
      : content_{std::move(part.content), std::move(part.bytes), {}} {
    content_.inline_bytes.Flatten();
  }

  Task<Result<const StagedContent*>> WaitForContent(TimePoint /*deadline*/) override {
    co_return &content_;
  }

 private:
  StagedContent content_;
};

}  // namespace

const Payload& PayloadFactory::GetSharedPayload(double size) {
  const double max_size = 0.95 * static_cast<double>(EncoderOptions().max_inline_bytes);
  const int64_t size_class =
      std::lround(kSizeClassesPerDoubling * std::log2(std::clamp(size, 1.0, max_size)));
  Payload& payload = payloads_by_size_class_[size_class];
  if (payload.upload == nullptr) {
    payload = CreatePayload(std::exp2(static_cast<double>(size_class) / kSizeClassesPerDoubling));
  }
  return payload;
}

Payload PayloadFactory::CreatePayload(double size) {
  const uint64_t max_file_bytes = EncoderOptions().max_inline_bytes;
  PartEncoder encoder({.pack_threshold_bytes = max_file_bytes, .chunk_bytes = max_file_bytes});
  std::vector<uint64_t> words(
      std::max<size_t>(1, std::lround(size / 8 / static_cast<double>(file_count_))));
  for (size_t index = 0; index < file_count_; ++index) {
    std::ranges::generate(words, std::ref(random_));
    const bool is_appended =
        encoder.BeginFile(fmt::format("column_{}.bin", index)).ok() &&
        encoder.Append({reinterpret_cast<const char*>(words.data()), words.size() * 8}).ok();
    DEED_CHECK(is_appended);
  }
  return {std::make_shared<InlineUpload>(std::get<InlinePart>(*encoder.Finish())),
          encoder.part_size()};
}

}  // namespace deed::sim::load

#include "service/restore_copier.h"

#include <algorithm>

#include "base/errors.h"
#include "data/part_encoder.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxCopiesInFlight = 16;
constexpr size_t kMaxSmallCopiesInFlight = 64;
constexpr uint64_t kMaxSmallCopyBytes = uint64_t{256} << 10;
constexpr size_t kMaxReadsInFlight = 256;
// A small copy stays in memory until its commit.
constexpr uint64_t kMaxInlineBytesPerTransaction = uint64_t{32} << 20;

}  // namespace

Task<Status> RestoreCopier::CheckReferences(std::span<AbsentPart> parts) {
  const auto check = [&](size_t index) -> Task<Status> {
    if (AbsentPart& part = parts[index]; !part.needs_copy) {
      DEED_CO_ASSIGN_OR_RETURN(const bool has_reference,
                               co_await core_.HasReference(SelectSource(part.info)));
      part.needs_copy = !has_reference;
    }
    co_return Status();
  };
  co_return co_await RunInParallel(runtime_, parts.size(), kMaxReadsInFlight, check);
}

Task<Result<size_t>> RestoreCopier::StageCopies(std::span<AbsentPart> parts) {
  const auto is_small = [](const AbsentPart& part) {
    return !part.needs_copy || part.info.size <= kMaxSmallCopyBytes;
  };
  const size_t concurrency =
      std::ranges::all_of(parts, is_small) ? kMaxSmallCopiesInFlight : kMaxCopiesInFlight;
  Status error;
  uint64_t inline_bytes = 0;
  size_t start_count = 0;
  const auto stage = [&](size_t index) -> Task<Status> {
    AbsentPart& part = parts[index];
    inline_bytes +=
        part.needs_copy ? std::min(part.info.size, EncoderOptions().max_inline_bytes) : 0;
    if (part.needs_copy && part.upload == nullptr && error.ok() &&
        inline_bytes <= kMaxInlineBytesPerTransaction &&
        (start_count++ < concurrency || runtime_.GetTime() < stop_time_)) {
      const Status status = co_await StageCopy(part);
      error = error.ok() ? status : error;
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, parts.size(), concurrency, stage));
  const auto lacks_copy = [](const AbsentPart& part) {
    return part.needs_copy && part.upload == nullptr;
  };
  const size_t count = std::ranges::find_if(parts, lacks_copy) - parts.begin();
  if (count > 0 || parts.empty()) {
    co_return count;
  }
  // The other copies may have taken the memory that the first one needs.
  for (AbsentPart& part : parts) {
    part.upload = nullptr;
  }
  if (error.code() != StatusCode::kOverloaded || parts.size() == 1) {
    co_return error;
  }
  DEED_CO_RETURN_IF_ERROR(co_await StageCopy(parts.front()));
  co_return 1;
}

// The objects of a version without a reference may be condemned, so it needs new ones (S17).
Task<Status> RestoreCopier::StageCopy(AbsentPart& absent) {
  DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await core_.Resolve(SelectSource(absent.info)));
  absent.attributes = part.attributes;
  DEED_CO_ASSIGN_OR_RETURN(absent.upload, co_await stage_part_(part));
  co_return Status();
}

PartRequest RestoreCopier::SelectSource(const PartInfo& part) const {
  return {request_.namespace_name, part.name, part.version, request_.timeout};
}

Mutation RestoreCopier::CreateMutation(const AbsentPart& part, uint64_t sequence_offset) const {
  if (part.needs_copy) {
    return Put{.namespace_name = request_.to_namespace,
               .name = part.info.name,
               .upload = part.upload,
               .attributes = part.attributes,
               .ignore_existing = request_.keeps_existing,
               .ttl = std::chrono::milliseconds(part.info.ttl_ms),
               .sequence = part.info.sequence + sequence_offset};
  }
  return Clone{.namespace_name = request_.namespace_name,
               .name = part.info.name,
               .to_name = part.info.name,
               .to_namespace = request_.to_namespace,
               .version = part.info.version,
               .ignore_existing = request_.keeps_existing,
               .sequence = part.info.sequence + sequence_offset};
}

}  // namespace deed

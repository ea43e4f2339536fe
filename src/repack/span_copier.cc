#include "repack/span_copier.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kConcurrentObjectCount = 32;
// Other leaders cannot find a blob that stays unreferenced for two rounds (S17), and would store it
// again.
constexpr size_t kConcurrentWriteCount = 128;
constexpr uint64_t kMaxPackBytes = uint64_t{8} << 20;
// A pack of this size ends with its namespace, whose parts tend to be removed and to change their
// leader together.
constexpr uint64_t kMinPackBytes = uint64_t{1} << 20;

std::vector<Cord> EncodeExtents(std::vector<std::string> contents) {
  std::vector<Cord> stored_extents;
  ExtentBuilder builder;
  for (std::string& content : contents) {
    builder.Append(std::exchange(content, {}));
    stored_extents.push_back(builder.Finish().stored_bytes);
  }
  return stored_extents;
}

std::string GetIdentity(const SpanUsage& span) {
  std::string identity;
  AppendBigEndian(span.extents.size(), sizeof(uint32_t), identity);
  for (const auto& [offset, extent] : span.extents) {
    identity += ViewBytes(extent.hash);
  }
  return identity;
}

}  // namespace

struct SpanCopier::SpanCopy {
  bool is_shared() const { return !identity.empty(); }

  SpanKey source;
  std::string namespace_name;
  SpanMove move = {};
  Cord bytes = {};
  std::string identity = {};  // Of a shared span: the number of its extents, and their hashes.
};

Task<Result<CopiedSpans>> SpanCopier::CopySpans(const UsageMap& usages, Duration stall_timeout) {
  Runtime& runtime = reader_.runtime();
  std::vector<SpanCopy> copies;
  auto next_usage = usages.begin();
  size_t unread_count = usages.size();
  TransferQueue::Entry entry(runtime, uploader_.transfers());
  const auto read_object = [&](size_t /*index*/) -> Task<Status> {
    Result<std::vector<SpanCopy>> spans = co_await ReadSpans((next_usage++)->second, entry);
    if (spans.ok()) {
      std::ranges::move(*spans, std::back_inserter(copies));
      entry.RecordCompletion();
      --unread_count;
    } else if (spans.code() == StatusCode::kCorrupt) {
      // A missing object is no sign of damage, since its parts may have been removed meanwhile.
      GetLogger().warn("cannot repack: {}; run `deed fsck --verify-data`",
                       spans.status().message());
    }
    co_return Status();
  };
  std::ignore = co_await entry.RunUntilStalled(
      RunInParallel(runtime, usages.size(), kConcurrentObjectCount, read_object), stall_timeout);
  if (unread_count > 0) {
    runtime.Count<"repack.failed_reads">(unread_count);
  }

  const std::vector<std::span<SpanCopy>> packs = GroupCopies(copies);
  if (std::ranges::any_of(copies, &SpanCopy::is_shared)) {
    co_await LoadCurrentIndex(runtime.GetTime() + stall_timeout);
  }
  CopiedSpans result;
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime, packs.size(), kConcurrentWriteCount,
                             [&](size_t index) { return WritePack(packs[index], result); }));
  co_return result;
}

std::vector<std::span<SpanCopier::SpanCopy>> SpanCopier::GroupCopies(
    std::vector<SpanCopy>& copies) {
  std::ranges::sort(copies, {}, [](const SpanCopy& copy) {
    return std::tuple<bool, const std::string&, const SpanKey&>(copy.is_shared(),
                                                                copy.namespace_name, copy.source);
  });
  const auto ends_group = [](const SpanCopy& last, const SpanCopy& next, uint64_t size_bytes) {
    const bool ends_namespace = last.namespace_name != next.namespace_name;
    if (next.is_shared()) {
      return !last.is_shared() || ends_namespace ||
             std::get<0>(last.source) != std::get<0>(next.source);
    }
    return ends_namespace && size_bytes >= kMinPackBytes;
  };
  std::vector<std::span<SpanCopy>> groups;
  uint64_t size_bytes = 0;
  for (auto first = copies.begin(), copy = first; copy != copies.end();) {
    size_bytes += (copy++)->bytes.size();
    if (copy == copies.end() || size_bytes >= kMaxPackBytes ||
        ends_group(*std::prev(copy), *copy, size_bytes)) {
      groups.emplace_back(std::exchange(first, copy), copy);
      size_bytes = 0;
    }
  }
  return groups;
}

Task<Result<std::vector<SpanCopier::SpanCopy>>> SpanCopier::ReadSpans(const ObjectUsage& usage,
                                                                      TransferQueue::Entry& entry) {
  std::vector<LocatedExtent> extents;
  for (const auto& [key, span] : usage.spans) {
    for (const auto& [offset, extent] : span.extents) {
      extents.push_back(extent);
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(std::vector<std::string> contents,
                           co_await reader_.ReadExtents(std::move(extents), kNoDeadline, &entry));
  std::vector<Cord> stored_extents = co_await RunOnWorker(
      reader_.runtime(),
      [contents = std::move(contents)]() mutable { return EncodeExtents(std::move(contents)); });

  std::vector<SpanCopy> copies;
  auto stored_extent = stored_extents.begin();
  for (const auto& [key, span] : usage.spans) {
    SpanCopy copy{.source = key, .namespace_name = span.namespace_name};
    std::map<uint64_t, uint64_t> extent_offsets;
    copy.identity = span.is_shared ? GetIdentity(span) : "";
    for (const auto& [offset, extent] : span.extents) {
      extent_offsets.emplace(offset, copy.bytes.size());
      copy.bytes.Append(std::move(*stored_extent++));
    }
    // Extents do not overlap, so they keep their offsets if they fill the span.
    if (copy.bytes.size() != std::get<2>(key)) {
      reader_.runtime().Count<"repack.reframed_spans">();
      copy.move.extent_offsets = std::move(extent_offsets);
    }
    if (!copy.bytes.empty()) {
      copies.push_back(std::move(copy));
    }
  }
  co_return copies;
}

// A pin that is older than the newest round finds neither the newest blobs nor, unless it is loaded
// already, its index (S17).
Task<> SpanCopier::LoadCurrentIndex(TimePoint deadline) {
  constexpr int kMaxTryCount = 3;
  for (int count = 0; count < kMaxTryCount; ++count) {
    const Epoch epoch = epochs_.epoch();
    co_await references_.FindIndexedBlob({}, epoch, deadline);
    if (!(co_await epochs_.Refresh(deadline)).ok() || epochs_.epoch() == epoch) {
      break;
    }
  }
}

Task<Status> SpanCopier::WritePack(std::span<SpanCopy> copies, CopiedSpans& result) {
  EncodedObject pack;
  std::string identities(1, '\0');  // The odd size distinguishes them from the hashes of an upload.
  for (SpanCopy& copy : copies) {
    identities += copy.identity;
    copy.move.destination.set_is_shared(copy.is_shared());
    copy.move.destination.set_offset(pack.payload.size());
    copy.move.destination.set_size(copy.bytes.size());
    copy.move.destination.set_write_time_ms(clocks_.GetCorrectedTimeMs());
    pack.payload.Append(std::move(copy.bytes));
  }
  if (copies.front().is_shared()) {
    pack.blob_hash = DerivePackedBlobHash(ComputeSha256(identities));
    pack.is_deferrable = true;
    reader_.runtime().Count<"repack.shared_copies">();
  }
  const uint64_t pack_size = pack.payload.size();
  Result<HeldObject> object = co_await uploader_.StoreObject(std::move(pack));
  if (object.code() == StatusCode::kUnavailable) {  // A later pass moves these spans.
    reader_.runtime().Count<"repack.deferred_copies">();
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(HeldObject stored, std::move(object));
  reader_.runtime().Count<"repack.packs_written">();
  reader_.runtime().Count<"repack.copied_bytes">(pack_size);
  for (SpanCopy& copy : copies) {
    copy.move.destination.set_object_id(stored.id.encoded());
    copy.move.destination.set_object_size(pack_size);
    result.moves.emplace(std::move(copy.source), std::move(copy.move));
  }
  result.holds.push_back(std::move(stored.hold));
  co_return Status();
}

}  // namespace deed

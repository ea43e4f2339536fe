#include "bench/volume/seeded_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "catalog/manifest.h"

namespace deed {
namespace {

// Multiplying by the result permutes [0, count), and spreads consecutive indexes over that range.
uint64_t GetPermutationFactor(uint64_t count) {
  auto factor = static_cast<uint64_t>(static_cast<double>(count) * 0.6180339887498949);
  while (std::gcd(factor, count) != 1) {
    ++factor;
  }
  return factor;
}

class SeededContentBuilder {
 public:
  explicit SeededContentBuilder(const SeedLayout& layout) : layout_(layout) {
    for (uint32_t index = 0; index < layout.blobs_per_part * layout.files_per_blob; ++index) {
      pb::File& file = *files_.add_files();
      file.set_path(fmt::format("column_{:05}.bin", index));
      pb::Extent& extent = *file.add_extents();
      extent.set_size(SyntheticBlobLayout::kExtentBytes);
      extent.set_span_index(index / layout.files_per_blob);
      extent.set_offset(index % layout.files_per_blob * SyntheticBlobLayout::kStoredExtentBytes);
    }
    for (pb::Span& span : spans_) {
      span.set_size(blobs_.GetPayloadBytes());
      span.set_object_size(span.size());
    }
  }

  // `part_index` counts the parts of all tables.
  pb::Content Build(uint64_t part_index) {
    auto file = files_.mutable_files()->begin();
    uint64_t position = part_index * spans_.size();
    for (pb::Span& span : spans_) {
      const auto blob_index =
          static_cast<uint64_t>(static_cast<__uint128_t>(position++) * factor_ % blobs_.blob_count);
      span.set_object_id(blobs_.GetBlobId(blob_index).encoded());
      for (uint32_t index = 0; index < layout_.files_per_blob; ++index) {
        Sha256Digest hash = blobs_.GetExtentHash(blob_index, index);
        if (layout_.files_per_blob > 1) {
          std::ranges::fill(std::span(hash).subspan(layout_.random_hash_bytes), 0);
        }
        (file++)->mutable_extents(0)->set_hash(hash.data(), hash.size());
      }
    }
    return *BuildContent(files_, spans_);
  }

 private:
  const SeedLayout layout_;
  const SyntheticBlobLayout blobs_ = layout_.GetBlobLayout();
  const uint64_t factor_ = GetPermutationFactor(blobs_.blob_count);
  pb::FileList files_;
  std::vector<pb::Span> spans_ = std::vector<pb::Span>(layout_.blobs_per_part);
};

// Returns a UUID of version 7.
std::string GetSeededOperationId(uint64_t time_ms, uint64_t part_index) {
  std::string id;
  AppendBigEndian(time_ms << 16 | 0x7000, sizeof(uint64_t), id);
  AppendBigEndian(uint64_t{1} << 63 | part_index, sizeof(uint64_t), id);
  return id;
}

}  // namespace

std::string GetSeededTableName(uint64_t table_index) {
  return fmt::format("seeded_{}", table_index);
}

std::vector<BuiltCatalogRun> BuildSeededRuns(const SeedLayout& layout, uint64_t table_index,
                                             uint64_t first_index, uint64_t end_index,
                                             uint64_t commit_time_ms) {
  SeededContentBuilder contents(layout);
  CatalogRunBuilder runs({});
  pb::Part part;
  part.set_owner("seed");
  part.set_commit_time_ms(commit_time_ms);
  part.mutable_version()->set_term(1);
  part.mutable_version()->set_term_nonce(1);
  for (uint64_t index = first_index; index < end_index; ++index) {
    const uint64_t part_index = table_index * layout.parts_per_table + index;
    part.set_name(fmt::format("part_{:016x}", index * (UINT64_MAX / layout.parts_per_table)));
    part.mutable_version()->set_index(index + 1);
    part.set_operation_id(GetSeededOperationId(commit_time_ms, part_index));
    *part.mutable_content() = contents.Build(part_index);
    runs.AddEntry({part.name(), SerializePart(part)});
  }
  runs.EndRun();
  return runs.TakeEndedRuns();
}

}  // namespace deed

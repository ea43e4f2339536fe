#include "gc/run_format.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/errors.h"

namespace deed {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// The kind and the start of a blob's hash.
constexpr size_t kBlobBoundBytes = 9;
constexpr size_t kMaxVarintBytes = 10;
// A search tests the filters of up to 160 tiers, and 0.07% of these tests cause a read.
constexpr size_t kFilterBitsPerBlob = 16;
constexpr uint32_t kFilterProbeCount = 7;

uint32_t HashBlob(std::string_view object_id) {
  return ComputeCrc32c(object_id.substr(0, kBlobPrefixBytes));
}

size_t GetFilterBit(uint32_t hash, uint32_t probe_index, const std::string& filter) {
  return (hash + probe_index * std::rotl(hash, 15)) % (filter.size() * 8);
}

std::string BuildFilter(const std::vector<uint32_t>& hashes) {
  std::string filter(hashes.size() * kFilterBitsPerBlob / 8 + 1, '\0');
  for (const uint32_t hash : hashes) {
    for (uint32_t probe_index = 0; probe_index < kFilterProbeCount; ++probe_index) {
      const size_t bit = GetFilterBit(hash, probe_index, filter);
      filter[bit / 8] = static_cast<char>(filter[bit / 8] | (1 << (bit % 8)));
    }
  }
  return filter;
}

std::string GetBlockBound(const std::string& key) {
  return HasKind(key, ObjectId::Kind::kBlob) ? key.substr(0, kBlobBoundBytes) : key;
}

void AppendValue(const IndexValue& value, std::string& output) {
  std::array<uint8_t, 3 * kMaxVarintBytes> bytes{};
  uint8_t* end = bytes.data();
  for (const int64_t field : {value.count, value.referenced_bytes, value.object_size}) {
    end = CodedOutputStream::WriteVarint64ToArray(WireFormatLite::ZigZagEncode64(field), end);
  }
  output.append(ViewBytes(bytes).substr(0, end - bytes.data()));
}

}  // namespace

bool MayContainBlob(const pb::RunMetadata& metadata, std::string_view blob_prefix) {
  const std::string& filter = metadata.blob_filter();
  const uint32_t hash = HashBlob(blob_prefix);
  for (uint32_t probe_index = 0; !filter.empty() && probe_index < kFilterProbeCount;
       ++probe_index) {
    const size_t bit = GetFilterBit(hash, probe_index, filter);
    if ((filter[bit / 8] & (1 << (bit % 8))) == 0) {
      return false;
    }
  }
  return true;
}

void RunBuilder::Add(const IndexEntry& entry) {
  const std::string& key = entry.object_id;
  DEED_CHECK(key > last_key_ && key.size() <= UINT8_MAX);
  if (open_block_ != nullptr &&
      open_run_.payload.size() - open_block_->offset() >= tuning_.block_bytes) {
    CloseBlock();
  }
  pb::Run& run = open_run_.run;
  std::string& payload = open_run_.payload;
  size_t shared_size = 0;
  if (open_block_ == nullptr) {
    open_block_ = open_run_.metadata.add_blocks();
    open_block_->set_offset(payload.size());
    open_block_->set_lower_bound(GetBlockBound(key));
  } else {
    shared_size = std::ranges::mismatch(key, last_key_).in1 - key.begin();
  }
  payload += static_cast<char>(shared_size);
  payload += static_cast<char>(key.size() - shared_size);
  payload.append(key, shared_size);
  AppendValue(entry.value, payload);

  if (run.entry_count() == 0) {
    run.set_lower_bound(key);
  }
  run.set_entry_count(run.entry_count() + 1);
  open_run_.count_sum += entry.value.count;
  open_run_.size_sum += entry.value.object_size;
  if (has_filter_ && (entry.value.referenced_bytes > 0 || entry.value.count > 0) &&
      HasKind(key, ObjectId::Kind::kBlob)) {
    blob_hashes_.push_back(HashBlob(key));
  }
  last_key_ = key;
  if (run.entry_count() >= tuning_.max_run_entry_count) {
    CloseRun();
  }
}

void RunBuilder::CloseBlock() {
  const std::string_view bytes = std::string_view(open_run_.payload).substr(open_block_->offset());
  open_block_->set_upper_bound(GetBlockBound(last_key_));
  open_block_->set_size(bytes.size());
  open_block_->set_crc32c(ComputeCrc32c(bytes));
  open_block_ = nullptr;
}

void RunBuilder::CloseRun() {
  if (open_block_ == nullptr) {
    return;
  }
  CloseBlock();
  if (open_run_.payload.size() <= tuning_.block_bytes) {
    open_run_.metadata.Clear();
  } else if (has_filter_) {
    open_run_.metadata.set_blob_filter(BuildFilter(blob_hashes_));
  } else {
    open_run_.run.set_lacks_filter(true);
  }
  pb::Run& run = open_run_.run;
  run.set_upper_bound(last_key_);
  run.set_payload_size(open_run_.payload.size());
  run.set_payload_crc32c(ComputeCrc32c(open_run_.payload));
  run.set_metadata_size(open_run_.metadata.ByteSizeLong());
  blob_hashes_.clear();
  completed_runs_.push_back(std::exchange(open_run_, {}));
}

void RunCursor::SkipBelow(std::string_view key) {
  while (!is_entry_unread_ && Advance()) {
    is_entry_unread_ = entry_.object_id >= key;
  }
}

bool RunCursor::Advance() {
  if (std::exchange(is_entry_unread_, false)) {
    return true;
  }
  if (remaining_.empty() || is_malformed_) {
    return false;
  }
  is_malformed_ = true;
  if (remaining_.size() < 2) {
    return false;
  }
  const size_t shared_size = static_cast<uint8_t>(remaining_[0]);
  const size_t value_offset = 2 + static_cast<uint8_t>(remaining_[1]);
  if (shared_size > entry_.object_id.size() || value_offset > remaining_.size()) {
    return false;
  }
  const std::string_view key_suffix = remaining_.substr(2, value_offset - 2);
  const bool is_rising = key_suffix > std::string_view(entry_.object_id).substr(shared_size);
  entry_.object_id.resize(shared_size);
  entry_.object_id.append(key_suffix);
  if (!is_rising || !ObjectId::IsValid(entry_.object_id)) {
    return false;
  }

  const std::string_view value_bytes = remaining_.substr(value_offset, 3 * kMaxVarintBytes);
  CodedInputStream input(reinterpret_cast<const uint8_t*>(value_bytes.data()),
                         static_cast<int>(value_bytes.size()));
  IndexValue& value = entry_.value;
  for (int64_t* field : {&value.count, &value.referenced_bytes, &value.object_size}) {
    uint64_t encoded = 0;
    if (!input.ReadVarint64(&encoded)) {
      return false;
    }
    *field = WireFormatLite::ZigZagDecode64(encoded);
  }
  remaining_.remove_prefix(value_offset + input.CurrentPosition());
  is_malformed_ = false;
  return true;
}

}  // namespace deed

#include "gc/run_format.h"

#include "base/errors.h"
#include "sorted/bloom_filter.h"
#include "sorted/key_codec.h"

namespace deed {
namespace {

// The kind and the start of a blob's hash.
constexpr size_t kBlobBoundBytes = 9;
// A search tests the filters of up to 160 tiers, and 0.05% of these tests cause a read.
constexpr size_t kFilterBitsPerBlob = 16;

uint64_t HashBlob(std::string_view object_id) {
  return HashFilterKey(object_id.substr(0, kBlobPrefixBytes));
}

std::string GetBlockBound(const std::string& key) {
  return HasKind(key, ObjectId::Kind::kBlob) ? key.substr(0, kBlobBoundBytes) : key;
}

}  // namespace

bool MayContainBlob(const pb::RunMetadata& metadata, std::string_view blob_prefix) {
  return MayContainHash(metadata.blob_filter(), HashBlob(blob_prefix));
}

void RunBuilder::Add(const IndexEntry& entry) {
  const std::string& key = entry.object_id;
  DEED_CHECK(key > last_key_);
  if (open_block_ != nullptr &&
      open_run_.payload.size() - open_block_->offset() >= tuning_.block_bytes) {
    CloseBlock();
  }
  pb::Run& run = open_run_.run;
  std::string& payload = open_run_.payload;
  const std::string_view previous_key = open_block_ == nullptr ? std::string_view() : last_key_;
  if (open_block_ == nullptr) {
    open_block_ = open_run_.metadata.add_blocks();
    open_block_->set_offset(payload.size());
    open_block_->set_lower_bound(GetBlockBound(key));
  }
  AppendKey(previous_key, key, payload);
  for (const int64_t field :
       {entry.value.count, entry.value.referenced_bytes, entry.value.object_size}) {
    AppendSigned(field, payload);
  }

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
    open_run_.metadata.set_blob_filter(BuildBloomFilter(blob_hashes_, kFilterBitsPerBlob));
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
  ByteDecoder decoder(remaining_);
  const bool is_rising = ReadKey(decoder, entry_.object_id);
  entry_.value = {decoder.ReadSigned(), decoder.ReadSigned(), decoder.ReadSigned()};
  remaining_ = decoder.unread();
  is_malformed_ = !is_rising || decoder.is_malformed() || !ObjectId::IsValid(entry_.object_id);
  return !is_malformed_;
}

}  // namespace deed

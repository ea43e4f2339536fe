// Turns the files of a part into inline bytes or into blobs, without any I/O.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "data/object_encoding.h"
#include "deed/status.h"
#include "format/control.pb.h"
#include "format/records.pb.h"

namespace deed {

struct EncoderOptions {
  static EncoderOptions ForPool(const pb::Pool& pool) {
    return {.pack_threshold_bytes = pool.pack_threshold_bytes(), .chunk_bytes = pool.chunk_bytes()};
  }

  // See PoolSettings. A file of at least `chunk_bytes` is never packed.
  uint64_t pack_threshold_bytes = 0;
  uint64_t chunk_bytes = 0;
  // A part of small files whose stored sizes total at most this goes into the committing segment.
  uint64_t max_inline_bytes = uint64_t{2} << 20;
  // A pack ends with the file that takes it to this size. From a quarter of this size, it also ends
  // with any chunk. Only the files decide where a pack ends, so equal parts have equal packs.
  uint64_t pack_bytes = uint64_t{4} << 20;
  // A part fails with kTooLarge once its EstimateResolvedBytes exceeds this.
  uint64_t max_resolved_bytes = UINT64_MAX;
};

struct InlinePart {
  pb::Content content;  // Its span, if any, has no object id.
  Cord bytes;
};

// A part whose bytes are all in the objects that PartEncoder::TakeObjects returns.
struct ObjectPart {
  pb::FileList files;  // See BuildPartContent.
  uint32_t object_count = 0;
};

using FinishedPart = std::variant<InlinePart, ObjectPart>;

// Identifies a file of PartEncoder::OpenFile. A later file has a greater id.
enum class OpenFileId : uint32_t {};

// The error of an Append that has no current file.
Status MakeMissingFileError();

// Any thread may use an encoder, one at a time. It hashes only an inline part, in Finish. After an
// error or Finish, only TakeObjects is valid.
class PartEncoder {
 public:
  explicit PartEncoder(const EncoderOptions& options) : options_(options) {}

  // See PartWriter.
  Status BeginFile(std::string_view path);
  Status Append(std::string_view bytes, const Cord& source = {});  // See ExtentBuilder::Append.
  Result<FinishedPart> Finish();

  // Fails, and changes nothing, if the part cannot get a file at `path`.
  Status CheckNewFile(std::string_view path) const;
  // Ends the file of BeginFile, and adds one that stays open until CloseFile, which must precede
  // Finish. Append extends the file that SelectFile has selected. The caller may turn to another
  // file only after a whole chunk or CloseFile.
  Result<OpenFileId> OpenFile(std::string_view path);
  void SelectFile(OpenFileId id);
  Status CloseFile(OpenFileId id);
  // Leaves a closed file out of the manifest. Its bytes and extents still count toward the limits.
  void RemoveFile(OpenFileId id);

  // Starts a new extent within the open file, as where a Concatenate has joined two files.
  Status CutExtent();

  // Returns the objects that were completed since the previous call.
  std::vector<UnhashedObject> TakeObjects() { return std::exchange(objects_, {}); }

  // Returns the number of appended bytes that complete the open chunk.
  uint64_t GetChunkRemainder() const { return options_.chunk_bytes - extent_.size(); }

  // Return stored sizes of the bytes that are in no completed object yet.
  uint64_t GetOpenPackBytes() const { return pack_.stored_size; }
  uint64_t GetOpenBytes() const { return pack_.stored_size + GetStoredSize(extent_.size()); }

  // The sum of the file sizes so far.
  uint64_t part_size() const { return part_size_; }

 private:
  // A file enters `files_` when it is closed, since that list must have the order of the packs.
  struct OpenedFile {
    pb::File* file = nullptr;
    std::unique_ptr<pb::File> owner;  // Null once it is closed.
  };

  Status CheckPathIsUnused(std::string_view path) const;
  // `new_path` is that of a further file, or empty.
  Status CheckResolvedSize(std::string_view new_path) const;
  Status EndFile();
  Status EndExtent(bool is_packed);
  void EndPack();

  EncoderOptions options_;
  pb::FileList files_;
  pb::File* open_file_ = nullptr;
  std::vector<OpenedFile> opened_files_;  // By id.
  size_t removed_file_count_ = 0;
  absl::btree_set<std::string_view> paths_;  // Views of the paths of all files.
  std::vector<UnhashedObject> objects_;
  ExtentBuilder extent_;
  UnhashedObject pack_;  // Its index is valid while it has extents.
  uint32_t object_count_ = 0;
  uint64_t extent_count_ = 0;
  uint64_t path_bytes_ = 0;
  uint64_t part_size_ = 0;
};

}  // namespace deed

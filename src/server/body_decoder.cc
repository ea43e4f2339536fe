#include "server/body_decoder.h"

#include "base/errors.h"
#include "deed/limits.h"
#include "server/tar/plain_tar.h"

namespace deed {
namespace {

// libarchive has the same limit for one extended header.
constexpr size_t kMaxTarHeaderBytes = size_t{1} << 20;
// Decoding one event takes about as long as copying this many bytes.
constexpr size_t kEventCostBytes = 512;

}  // namespace

BodyDecoder::BodyDecoder(AsyncPartWriter writer, std::optional<std::string_view> file_path)
    : writer_(std::move(writer)), is_tar_(!file_path) {
  if (file_path) {
    std::ignore = writer_.BeginFile(*file_path);  // The writer repeats an error.
  }
}

void BodyDecoder::AddInput(Cord piece, bool is_last) {
  later_input_.Append(std::move(piece));
  is_input_complete_ = is_last;
}

size_t BodyDecoder::GetLookAheadBytes() const { return is_tar_ ? kMaxTarHeaderBytes : 1; }

Result<BodyDecoder::State> BodyDecoder::Decode(size_t max_bytes) {
  for (size_t decoded_bytes = 0;; decoded_bytes += kEventCostBytes) {
    if (!unwritten_bytes_.empty()) {
      decoded_bytes += unwritten_bytes_.size();
      DEED_ASSIGN_OR_RETURN(unwritten_bytes_, writer_.TryAppend(unwritten_bytes_, open_input_));
    }
    if (!unwritten_bytes_.empty()) {
      return State::kNeedsMemory;
    }
    if (!is_input_complete_ && GetInputSize() < GetLookAheadBytes()) {
      return State::kNeedsInput;
    }
    if (decoded_bytes > max_bytes) {
      return State::kRunnable;
    }
    DEED_ASSIGN_OR_RETURN(const FileEvent event, ReadEvent());
    switch (event.kind) {
      case FileEvent::Kind::kBeginFile:
        DEED_RETURN_IF_ERROR(AddToPartSize(event.file_size));
        DEED_RETURN_IF_ERROR(writer_.BeginFile(event.bytes));
        break;
      case FileEvent::Kind::kContent:
        unwritten_bytes_ = event.bytes;
        break;
      case FileEvent::Kind::kEnd:
        part_.manifest_bytes = writer_.GetReservedManifestBytes();
        DEED_ASSIGN_OR_RETURN(part_.upload, writer_.Finish());
        return State::kFinished;
    }
  }
}

Result<std::string_view> BodyDecoder::TakeInput() {
  open_input_.RemovePrefix(std::exchange(taken_bytes_, 0));
  if (open_input_.empty()) {
    open_input_.swap(later_input_);
  }
  if (open_input_.empty() && !is_input_complete_) {
    return MakeError(StatusCode::kTooLarge,
                     "the headers and the sparse map of a tar entry exceed the limit of {} bytes",
                     kMaxTarHeaderBytes);
  }
  const std::string_view chunk = open_input_.empty() ? "" : ToStdView(*open_input_.chunk_begin());
  taken_bytes_ = chunk.size();
  return chunk;
}

std::unique_ptr<TarReader> BodyDecoder::CreateTarReader() {
  if (const auto archive = later_input_.TryFlat(); archive && is_input_complete_) {
    if (std::unique_ptr<TarReader> reader = TryCreatePlainTarReader(ToStdView(*archive))) {
      return reader;
    }
  }
  return TarReader::Create([this] { return TakeInput(); });
}

Result<FileEvent> BodyDecoder::ReadEvent() {
  if (is_tar_) {
    if (tar_reader_ == nullptr) {
      tar_reader_ = CreateTarReader();
    }
    return tar_reader_->ReadEvent();
  }
  DEED_ASSIGN_OR_RETURN(const std::string_view bytes, TakeInput());
  DEED_RETURN_IF_ERROR(AddToPartSize(bytes.size()));
  return FileEvent{bytes.empty() ? FileEvent::Kind::kEnd : FileEvent::Kind::kContent, bytes};
}

Status BodyDecoder::AddToPartSize(uint64_t size) {
  if (size > kMaxPartBytes - part_.size) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} bytes",
                     kMaxPartBytes);
  }
  part_.size += size;
  return {};
}

}  // namespace deed

#include "server/part_stager.h"

#include <memory>
#include <utility>

#include "base/errors.h"
#include "deed/limits.h"
#include "runtime/combinators.h"
#include "runtime/timeout.h"
#include "server/body_decoder.h"
#include "service/node_service.h"

namespace deed {
namespace {

using State = BodyDecoder::State;

// Decoding and hashing this takes about 0.2 ms, and a worker's two wake-ups cost half of that.
constexpr size_t kMaxLoopStepBytes = size_t{256} << 10;
constexpr size_t kMaxWorkerStepBytes = size_t{8} << 20;
constexpr size_t kPieceBytes = size_t{512} << 10;
// Each piece waits for several wake-ups of threads, which would limit the rate of a long body.
constexpr size_t kLongBodyPieceBytes = size_t{2} << 20;
constexpr uint64_t kMinLongBodyBytes = uint64_t{128} << 20;

class BodyStager {
 public:
  BodyStager(NodeService& service, const BodySource& source,
             std::optional<std::string_view> file_path, std::chrono::milliseconds timeout)
      : service_(service),
        source_(source),
        timeout_(timeout),
        input_memory_(source.account),
        decoder_(
            std::make_shared<BodyDecoder>(service.CreatePartWriter(source.account), file_path)) {}

  Task<Result<StagedPart>> Stage() {
    if (source_.size.value_or(0) > kNonBlockingPartBytes) {
      decoder_->writer().ExpectLargePart();
    } else {
      // The part replaces the body within one step, so one reservation covers both. A request that
      // held its body while it waited for a second reservation could deadlock with others.
      const size_t max_bytes = source_.size.value_or(kMaxLoopStepBytes) + 1;
      DEED_CO_RETURN_IF_ERROR(co_await decoder_->writer().ReserveWholePart(
          GetStoredSize(max_bytes) + kChecksumBytes, GetDeadline()));
      DEED_CO_RETURN_IF_ERROR(AddInput(co_await source_.read_piece(max_bytes), max_bytes));
    }
    State state = State::kRunnable;
    if (!decoder_->is_input_complete()) {
      // Besides the look-ahead: the piece in the decoder, the next one, and the one in transit.
      const uint64_t size = decoder_->GetLookAheadBytes() + 3 * piece_bytes_ + source_.buffer_bytes;
      DEED_CO_RETURN_IF_ERROR(co_await input_memory_.Resize(
          service_.runtime(), MemoryClass::kUploadInput, size, GetDeadline()));
    } else if (decoder_->GetInputSize() <= kMaxLoopStepBytes) {
      auto decode = [decoder = decoder_] { return decoder->Decode(kMaxLoopStepBytes); };
      DEED_CO_ASSIGN_OR_RETURN(
          state, source_.loop != nullptr ? co_await source_.loop->RunIoStep(decode) : decode());
    }
    while (state != State::kFinished) {
      if (state == State::kNeedsMemory) {
        DEED_CO_RETURN_IF_ERROR(co_await decoder_->writer().WaitForMemory(ClampTimeout(timeout_)));
      }
      DEED_CO_ASSIGN_OR_RETURN(state, co_await DecodeAndReceive());
    }
    co_return decoder_->TakePart();
  }

 private:
  TimePoint GetDeadline() const { return service_.GetDeadline(timeout_); }

  Status AddInput(Result<Cord> piece, size_t requested_bytes) {
    DEED_RETURN_IF_ERROR(piece.status());
    const bool is_last = piece->size() < requested_bytes;
    decoder_->AddInput(*std::move(piece), is_last);
    return {};
  }

  // Receives the next piece while a worker decodes the previous ones.
  Task<Result<State>> DecodeAndReceive() {
    const bool has_input_space =
        !decoder_->is_input_complete() &&
        decoder_->GetInputSize() < decoder_->GetLookAheadBytes() + piece_bytes_;
    TaskScope scope(service_.runtime());
    const Future<Result<State>> state = SpawnFuture(
        scope, RunOnWorker(service_.runtime(),
                           [decoder = decoder_] { return decoder->Decode(kMaxWorkerStepBytes); }));
    if (!has_input_space) {
      co_return co_await state.Take();
    }
    Result<Cord> piece = co_await source_.read_piece(piece_bytes_);
    co_await state.Wait();
    DEED_CO_RETURN_IF_ERROR(state.Get().status());
    DEED_CO_RETURN_IF_ERROR(AddInput(std::move(piece), piece_bytes_));
    co_return state.Get();
  }

  NodeService& service_;
  const BodySource& source_;
  std::chrono::milliseconds timeout_;
  size_t piece_bytes_ =
      source_.size.value_or(0) >= kMinLongBodyBytes ? kLongBodyPieceBytes : kPieceBytes;
  MemoryReservation input_memory_;
  std::shared_ptr<BodyDecoder> decoder_;  // A worker keeps it after a cancellation.
};

}  // namespace

Task<Result<StagedPart>> StageBody(NodeService& service, BodySource source,
                                   std::optional<std::string_view> file_path,
                                   std::chrono::milliseconds timeout) {
  co_return co_await BodyStager(service, source, file_path, timeout).Stage();
}

}  // namespace deed

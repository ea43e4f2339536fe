#include "server/request_body.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr uint64_t kMemoryPerJsonByte = 4;
// Parsing this takes about 0.3 ms.
constexpr size_t kMaxLoopJsonBytes = size_t{16} << 10;

// Each value follows one of the counted characters, and costs far more than its text.
uint64_t EstimateParsingBytes(const Cord& text) {
  constexpr uint64_t kMemoryPerJsonValue = 80;
  uint64_t value_count = 0;
  for (const absl::string_view chunk : text.Chunks()) {
    value_count += std::ranges::count_if(
        chunk, [](char byte) { return byte == ',' || byte == '[' || byte == '{'; });
  }
  return 2 * text.size() +
         kMemoryPerJsonValue * std::min<uint64_t>(value_count, kMaxJsonValueCount);
}

Task<Result<Cord>> ConvertBodyError(Task<Result<Cord>> read) {
  Result<Cord> piece = co_await read;
  if (!piece.ok() && piece.code() != StatusCode::kOverloaded) {
    co_return MakeError(StatusCode::kInvalidArgument, "the request body is incomplete: {}",
                        piece.status().message());
  }
  co_return piece;
}

Task<Result<Cord>> ReadRequestPiece(HttpExchange& exchange, size_t max_bytes) {
  return ConvertBodyError(exchange.ReadBodyPiece(max_bytes));
}

Task<Result<Cord>> ReadAvailablePiece(HttpExchange& exchange, size_t max_bytes) {
  return ConvertBodyError(exchange.ReadAvailableBody(max_bytes));
}

}  // namespace

BodySource GetBodySource(HttpExchange& exchange) {
  return {.account = exchange.GetMemoryAccount(),
          .size = exchange.GetContentLength(),
          .read_piece = std::bind_front(ReadRequestPiece, std::ref(exchange)),
          .loop = &exchange.GetLoop(),
          .read_available = std::bind_front(ReadAvailablePiece, std::ref(exchange))};
}

Task<Result<Json>> ReadJsonRequest(HttpExchange& exchange, MemoryReservation& memory,
                                   Duration timeout) {
  Runtime& runtime = exchange.GetLoop();
  const TimePoint deadline = runtime.GetTime() + timeout;
  // A body of unknown size is probably small.
  const size_t expected_bytes =
      exchange.GetContentLength().value_or(kMaxSmallReservationBytes / kMemoryPerJsonByte);
  Cord body;
  for (const size_t max_bytes : {std::min(expected_bytes, kMaxJsonBytes), kMaxJsonBytes}) {
    DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(runtime, MemoryClass::kMessage,
                                                   max_bytes * kMemoryPerJsonByte, deadline));
    // One byte more is requested, so that a short piece marks the end.
    DEED_CO_ASSIGN_OR_RETURN(Cord piece,
                             co_await ReadRequestPiece(exchange, max_bytes + 1 - body.size()));
    body.Append(std::move(piece));
    if (body.size() <= max_bytes) {
      break;
    }
  }
  const bool is_large = body.size() > kMaxLoopJsonBytes;
  if (const uint64_t tree_bytes = is_large ? EstimateParsingBytes(body) : 0;
      tree_bytes > memory.size()) {
    // A wait in the class that holds the body could deadlock.
    MemoryReservation body_memory = memory.Split(body.size(), memory.account());
    body_memory.SetClass(MemoryClass::kUploadInput);
    memory.SetSize(0);
    DEED_CO_RETURN_IF_ERROR(
        co_await memory.Resize(runtime, MemoryClass::kMessage, tree_bytes, deadline));
  }
  auto parse = [text = std::move(body)]() mutable {
    return ParseJsonObject(ToStdView(text.Flatten()));
  };
  co_return co_await (is_large ? RunOnWorker(runtime, std::move(parse))
                               : exchange.GetLoop().RunIoStep(std::move(parse)));
}

}  // namespace deed

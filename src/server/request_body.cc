#include "server/request_body.h"

#include <algorithm>
#include <utility>

namespace deed {
namespace {

Task<Result<Cord>> ReadRequestPiece(HttpExchange& exchange, size_t max_bytes) {
  Result<Cord> piece = co_await exchange.ReadBodyPiece(max_bytes);
  if (!piece.ok()) {
    co_return MakeError(StatusCode::kInvalidArgument, "the request body is incomplete: {}",
                        piece.status().message());
  }
  co_return piece;
}

}  // namespace

BodySource GetBodySource(HttpExchange& exchange) {
  return {exchange.GetLoop(), exchange.GetContentLength(),
          [&exchange](size_t max_bytes) { return ReadRequestPiece(exchange, max_bytes); }};
}

Task<Result<Cord>> ReadRequestPrefix(const BodySource& source, size_t max_bytes,
                                     MemoryReservation& reservation) {
  constexpr size_t kChunkedPieceBytes = size_t{256} << 10;
  // One byte more than the body is requested, so that a short piece marks its end.
  const size_t piece_bytes =
      source.size ? std::min(*source.size, max_bytes) + 1 : kChunkedPieceBytes;
  Cord body;
  while (body.size() <= max_bytes) {
    DEED_CO_RETURN_IF_ERROR(reservation.Grow(piece_bytes));
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await source.read_piece(piece_bytes));
    const bool is_last = piece.size() < piece_bytes;
    body.Append(std::move(piece));
    if (is_last) {
      break;
    }
  }
  co_return body;
}

Task<Result<Json>> ReadJsonRequest(HttpExchange& exchange, MemoryBudget& budget) {
  MemoryReservation reservation(budget);
  DEED_CO_ASSIGN_OR_RETURN(
      Cord body, co_await ReadRequestPrefix(GetBodySource(exchange), kMaxJsonBytes, reservation));
  co_return ParseJsonObject(ToStdView(body.Flatten()));
}

}  // namespace deed

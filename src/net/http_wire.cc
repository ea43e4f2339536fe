#include "net/http_wire.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <limits>

#include "base/errors.h"
#include "base/names.h"

namespace deed {

namespace http = boost::beast::http;

namespace {

Status ConvertParserError(const boost::beast::error_code& error) {
  return error ? MakeError(StatusCode::kInvalidArgument, "malformed HTTP: {}", error.message())
               : Status();
}

Status MakeLostPositionError() {
  return MakeError(StatusCode::kUnavailable, "an earlier read of the body did not complete");
}

}  // namespace

bool IsHttpToken(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-!#$%&'*+.^_`|~").contains(character);
  });
}

Status AppendHeaders(const HttpHeaders& headers, std::string& output) {
  for (const auto& [name, value] : headers) {
    if (!IsHttpToken(name) || value.contains('\r') || value.contains('\n') ||
        value.contains('\0')) {
      return MakeError(StatusCode::kInvalidArgument,
                       "header {} needs a token as its name and a value without CR, LF or NUL",
                       QuoteText(name));
    }
    if (!absl::EqualsIgnoreCase(name, "Content-Length") &&
        !absl::EqualsIgnoreCase(name, "Transfer-Encoding")) {
      absl::StrAppend(&output, name, ": ", value, "\r\n");
    }
  }
  return {};
}

template <bool IsRequest>
HttpReader<IsRequest>::HttpReader(Stream& stream) : stream_(stream) {
  this->header_limit(kMaxHttpHeadBytes);
  this->body_limit(std::numeric_limits<uint64_t>::max());
}

template <bool IsRequest>
Task<Status> HttpReader<IsRequest>::ReadHead(MemoryReservation* reservation) {
  while (!this->is_header_done()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_parsed, ParseNextElement(reservation));
    if (!is_parsed) {
      DEED_CO_RETURN_IF_ERROR(co_await stream_.ReadMoreInput());
    }
  }
  // Handlers search the headers once for each header. 8 KiB of S3 metadata need fewer than this.
  if (constexpr size_t kMaxHeaderCount = 1000;
      IsRequest && head_.headers.size() > kMaxHeaderCount) {
    co_return MakeError(StatusCode::kTooLarge, "the request has {} headers; the limit is {}",
                        head_.headers.size(), kMaxHeaderCount);
  }
  if (IsRequest && !this->chunked() && FindHeader(head_.headers, "Transfer-Encoding")) {
    co_return MakeError(StatusCode::kInvalidArgument, "Transfer-Encoding must be chunked");
  }
  if (this->is_done() || this->content_length()) {
    content_length_ = this->content_length().value_or(0);
    remaining_bytes_ = this->is_done() ? 0 : *content_length_;
  }
  co_return Status();
}

template <bool IsRequest>
Task<Result<Cord>> HttpReader<IsRequest>::ReadBodyPiece(size_t max_bytes) {
  if (std::exchange(is_position_lost_, true)) {
    co_return MakeLostPositionError();
  }
  Cord piece;
  if (content_length_) {
    const size_t size = std::min(max_bytes, remaining_bytes_);
    if (std::optional<Cord> input = stream_.TryTakeInput(size)) {
      piece = *std::move(input);
    } else {
      DEED_CO_ASSIGN_OR_RETURN(piece, co_await stream_.ReadExactly(size));
    }
    remaining_bytes_ -= piece.size();
  } else {
    DEED_CO_RETURN_IF_ERROR(co_await DecodeBody(max_bytes));
    piece = decoded_body_.Subcord(0, max_bytes);
    decoded_body_.RemovePrefix(piece.size());
  }
  is_position_lost_ = false;
  co_return piece;
}

template <bool IsRequest>
Task<Result<Cord>> HttpReader<IsRequest>::ReadAvailableBody(size_t max_bytes) {
  if (std::exchange(is_position_lost_, true)) {
    co_return MakeLostPositionError();
  }
  if (content_length_) {
    max_bytes = std::min(max_bytes, remaining_bytes_);
  }
  const auto get_available_bytes = [this] {
    return content_length_ ? stream_.GetInput().size() : decoded_body_.size();
  };
  for (bool has_input = true;
       has_input && get_available_bytes() < max_bytes && (content_length_ || !this->is_done());) {
    DEED_CO_ASSIGN_OR_RETURN(has_input, content_length_ ? Result<bool>(false) : ParseNextElement());
    if (!has_input) {
      DEED_CO_ASSIGN_OR_RETURN(has_input, co_await stream_.TryReadMoreInput());
    }
  }
  is_position_lost_ = false;
  co_return co_await ReadBodyPiece(std::min(max_bytes, get_available_bytes()));
}

template <bool IsRequest>
std::optional<uint64_t> HttpReader<IsRequest>::GetUnreadBytes() const {
  if (is_position_lost_ || !(content_length_ || this->is_done())) {
    return std::nullopt;
  }
  return remaining_bytes_;
}

template <bool IsRequest>
Status HttpReader<IsRequest>::ReserveHead(MemoryReservation& reservation, size_t input_bytes) {
  constexpr size_t kMaxUnreservedBytes = size_t{8} << 10;
  const size_t size_bytes = input_bytes + head_.method.size() + head_.target.size() +
                            header_text_bytes_ +
                            head_.headers.capacity() * sizeof(HttpHeaders::value_type);
  const size_t reserved_bytes = size_bytes - std::min(size_bytes, kMaxUnreservedBytes);
  if (reservation.TryResize(MemoryClass::kMessage, reserved_bytes)) {
    return {};
  }
  std::ignore = std::exchange(head_, {});  // An assignment would keep the capacity.
  reservation.SetSize(0);
  return reservation.ReportRefusal(reserved_bytes);
}

template <bool IsRequest>
Task<Status> HttpReader<IsRequest>::DecodeBody(size_t max_bytes) {
  while (decoded_body_.size() < max_bytes && !this->is_done()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_parsed, ParseNextElement());
    if (const Status status = is_parsed ? Status() : co_await stream_.ReadMoreInput();
        !status.ok()) {
      if (!stream_.IsAtEnd() || !this->need_eof()) {
        co_return status;
      }
      Error error;
      this->put_eof(error);
      DEED_CO_RETURN_IF_ERROR(ConvertParserError(error));
    }
  }
  co_return Status();
}

template <bool IsRequest>
Result<bool> HttpReader<IsRequest>::ParseNextElement(MemoryReservation* head_reservation) {
  const std::string_view input = stream_.GetInput();
  Error error = http::error::need_more;
  if (!input.empty()) {
    error = {};
    stream_.ConsumeInput(this->put(boost::asio::const_buffer(input.data(), input.size()), error));
  }
  const bool is_incomplete = error == http::error::need_more;
  if (head_reservation != nullptr) {
    DEED_RETURN_IF_ERROR(
        ReserveHead(*head_reservation, is_incomplete ? stream_.GetInput().size() : 0));
  }
  if (error == http::error::header_limit ||
      (is_incomplete && stream_.GetInput().size() > kMaxHttpHeadBytes)) {
    return MakeError(StatusCode::kTooLarge, "HTTP headers exceed {} bytes", kMaxHttpHeadBytes);
  }
  if (is_incomplete) {
    return false;
  }
  DEED_RETURN_IF_ERROR(ConvertParserError(error));
  return true;
}

template <bool IsRequest>
void HttpReader<IsRequest>::on_request_impl(http::verb /*verb*/, Text method, Text target,
                                            int version, Error& /*error*/) {
  head_.method = method;
  head_.target = target;
  version_ = version;
}

template <bool IsRequest>
void HttpReader<IsRequest>::on_response_impl(int code, Text /*reason*/, int version,
                                             Error& /*error*/) {
  status_code_ = code;
  version_ = version;
}

template <bool IsRequest>
void HttpReader<IsRequest>::on_field_impl(http::field /*field*/, Text name, Text value,
                                          Error& /*error*/) {
  if (!this->is_header_done()) {  // Trailers are dropped.
    constexpr size_t kTypicalHeaderCount = 10;
    head_.headers.reserve(kTypicalHeaderCount);
    head_.headers.emplace_back(name, value);
    header_text_bytes_ += name.size() + value.size();
  }
}

template <bool IsRequest>
size_t HttpReader<IsRequest>::on_body_impl(Text body, Error& /*error*/) {
  decoded_body_.Append(absl::string_view(body.data(), body.size()));
  return body.size();
}

template class HttpReader<true>;
template class HttpReader<false>;

}  // namespace deed

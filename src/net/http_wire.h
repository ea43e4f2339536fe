// Internal to the net layer: HTTP/1.1 messages on a Stream.
#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "net/http_message.h"
#include "net/stream.h"
#include "runtime/memory_budget.h"

namespace deed {

// Bounds the start line together with the headers.
inline constexpr size_t kMaxHttpHeadBytes = size_t{64} << 10;
inline constexpr size_t kTypicalHttpHeadBytes = 767;

bool IsHttpToken(std::string_view text);

// Appends a line for each header, except the framing headers, which the sender derives from the
// body. Fails with kInvalidArgument for a name that is no token or a value with CR, LF or NUL.
Status AppendHeaders(const HttpHeaders& headers, std::string& output);

// Reads one request or response. Malformed HTTP fails with kInvalidArgument, and a head above
// kMaxHttpHeadBytes with kTooLarge.
template <bool IsRequest>
class HttpReader final : public boost::beast::http::basic_parser<IsRequest> {
 public:
  explicit HttpReader(Stream& stream);

  // Resizes `reservation`, if given, to the memory of a large head. If that fails, frees the head
  // and fails with kOverloaded.
  Task<Status> ReadHead(MemoryReservation* reservation = nullptr);

  // Returns the next `max_bytes` of the body, or fewer at its end. After an error or a
  // cancellation, all further calls fail.
  Task<Result<Cord>> ReadBodyPiece(size_t max_bytes);
  // The same for the bytes that have arrived, which may be none.
  Task<Result<Cord>> ReadAvailableBody(size_t max_bytes);

  // For a response, only the headers are set.
  HttpRequestHead& GetHead() { return head_; }
  const HttpRequestHead& GetHead() const { return head_; }
  int GetStatusCode() const { return status_code_; }
  bool IsHttp10() const { return version_ == 10; }
  std::optional<uint64_t> GetContentLength() const { return content_length_; }

  // Returns the number of body bytes that are still on the stream, if it is known.
  std::optional<uint64_t> GetUnreadBytes() const;

 private:
  using Text = boost::beast::string_view;
  using Error = boost::beast::error_code;

  // Resizes `reservation` to the parsed head plus `input_bytes`, minus an allowance.
  Status ReserveHead(MemoryReservation& reservation, size_t input_bytes);
  // Passes the input to the parser. Returns false if that needs more.
  Result<bool> ParseNextElement(MemoryReservation* head_reservation = nullptr);
  // For a body without a Content-Length.
  Task<Status> DecodeBody(size_t max_bytes);

  // NOLINTBEGIN(readability-named-parameter)
  void on_request_impl(boost::beast::http::verb, Text method, Text target, int version,
                       Error&) override;
  void on_response_impl(int code, Text, int version, Error&) override;
  void on_field_impl(boost::beast::http::field, Text name, Text value, Error&) override;
  size_t on_body_impl(Text body, Error&) override;
  size_t on_chunk_body_impl(uint64_t, Text body, Error& error) override {
    return on_body_impl(body, error);
  }
  void on_header_impl(Error&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, Error&) override {}
  void on_chunk_header_impl(uint64_t, Text, Error&) override {}
  void on_finish_impl(Error&) override {}
  // NOLINTEND(readability-named-parameter)

  Stream& stream_;
  HttpRequestHead head_;
  size_t header_text_bytes_ = 0;
  int status_code_ = 0;
  int version_ = 0;
  std::optional<uint64_t> content_length_;
  // A body with a Content-Length bypasses the parser.
  uint64_t remaining_bytes_ = 0;
  Cord decoded_body_;
  bool is_position_lost_ = false;
};

}  // namespace deed

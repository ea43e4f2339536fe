// Targets for the parsers that consume a stream in pieces.
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "net/http_wire.h"
#include "net/peer_channel.h"
#include "net/stream.h"
#include "runtime/event_loop.h"
#include "s3_server/aws_chunked_decoder.h"
#include "server/tar/plain_tar.h"
#include "server/tar/tar_reader.h"
#include "server/tar/tar_writer.h"
#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

// Fits in the buffer of a socket pair.
constexpr size_t kMaxSocketInputBytes = size_t{64} << 10;

// It is never destroyed, because its thread must not end after OpenSSL has shut down.
EventLoop& GetSharedLoop() {
  static EventLoop& loop = *new EventLoop();
  return loop;
}

// Removes and returns up to `max_bytes` of `input`. The sizes vary with the remaining size.
std::string_view TakePiece(std::string_view& input, size_t max_bytes) {
  const std::string_view piece = input.substr(0, 1 + input.size() * 7 % max_bytes);
  input.remove_prefix(piece.size());
  return piece;
}

// Runs `read` on a connection whose other end has sent `input` and closed.
Status ReadFromSocket(std::string_view input, Task<Status> (*read)(Stream&)) {
  input = input.substr(0, kMaxSocketInputBytes);
  std::array<int, 2> sockets{};
  DEED_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) == 0);
  DEED_CHECK(std::cmp_equal(write(sockets[1], input.data(), input.size()), input.size()));
  close(sockets[1]);
  EventLoop& loop = GetSharedLoop();
  return loop.RunBlocking([&]() -> Task<Status> {
    Stream stream(loop, Socket(sockets[0]));
    co_return co_await read(stream);
  });
}

Task<Status> ReadPeerMessages(Stream& stream) {
  PeerReader reader(stream);
  DEED_CO_RETURN_IF_ERROR((co_await reader.ReadMessage()).status());
  while ((co_await reader.ReadMessage()).ok()) {
  }
  co_return Status();
}

Status FuzzPeerFrames(std::string_view input) { return ReadFromSocket(input, ReadPeerMessages); }

Seeds CreatePeerFrameSeeds() {
  std::string frames;
  for (const auto& [call_id, is_last] : {std::pair(1, 0), {2, 0}, {3, 1}, {1, 1}}) {
    frames += {'\1', static_cast<char>(is_last)};
    AppendBigEndian(call_id, 8, frames);
    AppendBigEndian(3, 4, frames);
    frames += "abc";
  }
  return {frames};
}

template <bool IsRequest>
Task<Status> ReadHttpMessage(Stream& stream) {
  HttpReader<IsRequest> reader(stream);
  DEED_CO_RETURN_IF_ERROR(co_await reader.ReadHead());
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const Cord piece, co_await reader.ReadBodyPiece(100));
    if (piece.empty()) {
      co_return Status();
    }
  }
}

Status FuzzHttpMessage(std::string_view input) {
  return ReadFromSocket(input,
                        input.starts_with("HTTP") ? ReadHttpMessage<false> : ReadHttpMessage<true>);
}

Seeds CreateHttpMessageSeeds() {
  return {"PUT /a HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nab",
          "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n0\r\nA: b\r\n\r\n",
          "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab", "HTTP/1.0 200 OK\r\n\r\nab"};
}

// Checks the contract of FileSink, and that no path leaves its directory.
class CheckingSink final : public FileSink {
 public:
  Status BeginFile(std::string_view path, uint64_t size) override {
    DEED_CHECK(std::exchange(remaining_bytes_, size) == 0);
    DEED_CHECK(!path.starts_with('/') && !("/" + std::string(path) + "/").contains("/../"));
    // A sparse file may be far larger than its archive, and every real sink has a limit.
    return RequireAccepted(size < (size_t{1} << 20));
  }

  Status Append(std::string_view bytes) override {
    DEED_CHECK(bytes.size() <= remaining_bytes_);
    remaining_bytes_ -= bytes.size();
    return {};
  }

  uint64_t remaining_bytes() const { return remaining_bytes_; }

 private:
  uint64_t remaining_bytes_ = 0;
};

// Recomputes the checksum of each block that has the magic number of a header.
void RepairTarChecksums(std::string& archive) {
  for (size_t offset = 0; offset + 512 <= archive.size(); offset += 512) {
    if (archive.compare(offset + 257, 5, "ustar") == 0) {
      archive.replace(offset + 148, 8, 8, ' ');
      unsigned sum = 0;
      for (const char byte : std::string_view(archive).substr(offset, 512)) {
        sum += static_cast<uint8_t>(byte);
      }
      archive.replace(offset + 148, 7, fmt::format("{:06o}{}", sum, '\0'));
    }
  }
}

Status FuzzTar(std::string_view input) {
  std::string archive(input);
  RepairTarChecksums(archive);
  std::string_view remaining = archive;
  CheckingSink sink;
  const Status status =
      ReadTar([&]() -> Result<std::string_view> { return TakePiece(remaining, 1500); }, sink);
  DEED_CHECK(status.ok() || TryCreatePlainTarReader(archive) == nullptr);
  DEED_RETURN_IF_ERROR(status);
  DEED_CHECK(sink.remaining_bytes() == 0);
  return {};
}

Seeds CreateTarSeeds() {
  Seeds seeds;
  for (const std::string& path : {std::string("a/b"), std::string(120, 'a') + "é"}) {
    TarWriter writer;
    DEED_CHECK(writer.BeginFile(path, 3).ok() && writer.Append("abc").ok() && writer.Finish().ok());
    seeds.emplace_back(writer.TakeOutput());
  }
  return seeds;
}

// A request that consists of its body.
class BodyExchange final : public HttpExchange {
 public:
  explicit BodyExchange(std::string_view body) : body_(body) {}

  EventLoop& GetLoop() override { return GetSharedLoop(); }
  std::shared_ptr<MemoryAccount> GetMemoryAccount() const override { return nullptr; }
  const HttpRequestHead& GetRequest() const override { return head_; }
  std::optional<uint64_t> GetContentLength() const override { return std::nullopt; }
  Task<Result<Cord>> ReadBodyPiece(size_t max_bytes) override {
    const std::string_view piece = body_.substr(0, max_bytes);
    body_.remove_prefix(piece.size());
    co_return Cord(ToAbslView(piece));
  }
  Task<Status> StartResponse(HttpResponse /*response*/, uint64_t /*length*/) override {
    co_return Status();
  }
  Task<Status> WriteBody(Cord /*bytes*/) override { co_return Status(); }
  Task<> WaitForDisconnect(TimePoint /*deadline*/) override { co_return; }

 private:
  HttpRequestHead head_;
  std::string_view body_;
};

const RequestSignature& GetRequestSignature() {
  static const RequestSignature kSignature{.key = SigningKey("secret", {})};
  return kSignature;
}

Task<Status> ReadAwsChunks(std::string_view body) {
  BodyExchange exchange(body);
  AwsChunkedDecoder decoder(exchange, GetRequestSignature(), body.contains("chunk-signature"));
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const Cord piece, co_await decoder.ReadPiece());
    if (piece.empty()) {
      co_return Status();
    }
  }
}

Status FuzzAwsChunked(std::string_view input) {
  return GetSharedLoop().RunBlocking([&] { return ReadAwsChunks(input); });
}

Seeds CreateAwsChunkedSeeds() {
  const SigningKey& key = GetRequestSignature().key;
  const std::string first = key.SignChunk("", "", ComputeSha256("abc"));
  const std::string last = key.SignChunk("", first, ComputeSha256(""));
  return {"3\r\nabc\r\n0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n",
          fmt::format("3;chunk-signature={}\r\nabc\r\n0;chunk-signature={}\r\n"
                      "a:b\r\nx-amz-trailer-signature:{}\r\n\r\n",
                      first, last, key.SignTrailer("", last, "a:b\n"))};
}

}  // namespace

std::vector<Target> GetStreamTargets() {
  return {{"peer_frames", FuzzPeerFrames, CreatePeerFrameSeeds},
          {"http_message", FuzzHttpMessage, CreateHttpMessageSeeds},
          {"tar", FuzzTar, CreateTarSeeds},
          {"aws_chunked", FuzzAwsChunked, CreateAwsChunkedSeeds}};
}

}  // namespace deed::fuzz

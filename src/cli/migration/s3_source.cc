#include <absl/strings/ascii.h>

#include <array>
#include <optional>
#include <utility>

#include "attempt/reader.h"
#include "attempt/store_controller.h"
#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/sources.h"
#include "data/transfer_queue.h"
#include "gateway/object_mapping.h"
#include "runtime/combinators.h"
#include "runtime/timeout.h"
#include "s3_server/object_headers.h"
#include "s3_server/s3_call.h"
#include "store/s3_store.h"

namespace deed {
namespace {

// One thread receives and decrypts about 1 GB/s.
constexpr size_t kClientCount = 4;
// At 90 MiB/s per connection and 25 ms per request, this allows over 2 GB/s for one part.
constexpr uint64_t kReadAheadBytes = uint64_t{192} << 20;
constexpr size_t kMd5Bytes = 16;

// An S3 client with its own thread, and the retries, hedges and rate control of a node's reads.
class SourceClient {
 public:
  SourceClient() = default;
  SourceClient(const SourceClient&) = delete;
  SourceClient& operator=(const SourceClient&) = delete;
  ~SourceClient() {
    if (loop_ != nullptr) {
      loop_->Invoke([this] { state_.reset(); });
    }
  }

  Status Open(CopyLoop& caller, const StoreOptions& options) {
    DEED_ASSIGN_OR_RETURN(loop_, EventLoop::Create());
    link_ = std::make_unique<RuntimeLink>(caller.CreateLink(*loop_));
    return loop_->Invoke([&]() -> Status {
      DEED_ASSIGN_OR_RETURN(std::unique_ptr<ObjectStore> store, CreateS3Store(*loop_, options));
      state_ = std::make_unique<State>(*loop_, std::move(store));
      return {};
    });
  }

  // Runs the Task<Result<T>> of `create_task(PoolAccess&, TransferQueue::Entry&)` on the client's
  // thread, until neither it nor an earlier one has made progress for `timeout`. `key` names it.
  template <typename T, typename CreateTask>
  Task<Result<T>> RunTask(std::string key, Duration timeout, CreateTask create_task) {
    return link_->Run([this, key = std::move(key), timeout, create_task = std::move(create_task)] {
      return RunUntilStalled<T>(key, timeout, create_task);
    });
  }

 private:
  struct State {
    State(EventLoop& loop, std::unique_ptr<ObjectStore> client)
        : store(std::move(client)), access{loop, *store} {}

    std::unique_ptr<ObjectStore> store;
    PoolAccess access;
    TransferQueue transfers;
  };

  template <typename T, typename CreateTask>
  Task<Result<T>> RunUntilStalled(const std::string& key, Duration timeout,
                                  const CreateTask& create_task) {
    TransferQueue::Entry entry(*loop_, state_->transfers);
    std::optional<Result<T>> result =
        co_await entry.RunUntilStalled(create_task(state_->access, entry), timeout);
    if (!result) {
      result = state_->access.controller->ExplainReadError(MakeStallError(QuoteText(key), timeout));
    } else if (result->ok()) {
      entry.RecordCompletion();
    }
    co_return *std::move(result);
  }

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<RuntimeLink> link_;
  std::unique_ptr<State> state_;  // It belongs to the loop's thread.
};

// The ETag of a multipart object has another form. That of an object with a KMS or customer key
// has the form of an MD5 digest, but is none.
std::string FindMd5(const std::string& etag, const HttpHeaders& headers) {
  const bool is_opaque =
      FindHeader(headers, "x-amz-server-side-encryption").value_or("AES256") != "AES256" ||
      FindHeader(headers, "x-amz-server-side-encryption-customer-algorithm");
  return is_opaque || etag.size() != 2 * kMd5Bytes ? "" : DecodeHex(etag).value_or("");
}

Task<Result<SourcePiece>> ReadPiece(PoolAccess& access, GetRequest request,
                                    TransferQueue::Entry& entry) {
  request.download_progress = entry.AddRequest();
  DEED_CO_ASSIGN_OR_RETURN(
      GetReply reply, co_await ReadVerified(
                          access, request, [](const GetReply&) { return Status(); }, kNoDeadline));
  HttpHeaders metadata;
  for (const auto& [name, value] : reply.headers) {
    if (std::string lowercase_name = absl::AsciiStrToLower(name);
        IsMetadataHeader(lowercase_name)) {
      metadata.emplace_back(std::move(lowercase_name), value);
    }
  }
  const std::string etag = UnquoteEtag(reply.token.value);
  co_return SourcePiece{std::move(reply.body), reply.object_size, etag,
                        FindMd5(etag, reply.headers), EncodeMetadata(metadata)};
}

class S3Source final : public Source {
 public:
  S3Source(Runtime& runtime, std::chrono::milliseconds timeout)
      : runtime_(runtime), timeout_(ClampTimeout(timeout)) {}

  Status Open(CopyLoop& caller, const StoreOptions& options) {
    for (SourceClient& client : clients_) {
      DEED_RETURN_IF_ERROR(client.Open(caller, options));
    }
    return {};
  }

  Task<Status> ListFiles(std::string prefix, PageVisitor visit) override {
    TaskScope listings(runtime_);
    Future<Result<ListReply>> next_page = SpawnFuture(listings, ListObjects(prefix, ""));
    for (bool is_truncated = true; is_truncated;) {
      DEED_CO_ASSIGN_OR_RETURN(ListReply page, co_await next_page.Take());
      is_truncated = !page.continuation_token.empty();
      if (is_truncated) {
        next_page = SpawnFuture(listings, ListObjects(prefix, page.continuation_token));
      }
      std::vector<SourceEntry> entries;
      for (ListedObject& object : page.objects) {
        // Consoles and Hadoop represent a directory as such an object.
        if (object.size > 0 || !object.key.ends_with('/')) {
          entries.push_back({.key = std::move(object.key),
                             .size = object.size,
                             .version = UnquoteEtag(object.token.value),
                             .change_time = std::move(object.modification_time)});
        }
      }
      DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(entries)));
    }
    co_return Status();
  }

  Task<Result<std::vector<SourcePiece>>> ReadRanges(std::vector<SourceRange> ranges) override {
    std::vector<SourcePiece> pieces(ranges.size());
    const auto read_range = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(pieces[index], co_await ReadRange(ranges[index]));
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, ranges.size(), ranges.size(), read_range));
    co_return pieces;
  }

  bool IsRemote() const override { return true; }
  uint64_t GetReadAheadBytes() const override { return kReadAheadBytes; }

 private:
  Task<Result<SourcePiece>> ReadRange(const SourceRange& range) {
    GetRequest request{.key = range.key,
                       .range = range.length > 0
                                    ? std::optional(ByteRange{range.offset, range.length})
                                    : std::nullopt,
                       .traffic_class = TrafficClass::kBulk,
                       .returns_headers = true};
    return GetNextClient().RunTask<SourcePiece>(
        range.key, timeout_,
        [request = std::move(request)](PoolAccess& access, TransferQueue::Entry& entry) {
          return ReadPiece(access, request, entry);
        });
  }

  Task<Result<ListReply>> ListObjects(const std::string& prefix, const std::string& token) {
    ListRequest request{.prefix = prefix, .continuation_token = token, .returns_tokens = true};
    // The reads of earlier pages may leave it too little of the link until they end.
    return GetNextClient().RunTask<ListReply>(
        prefix + '*', timeout_,
        [request = std::move(request)](PoolAccess& access, TransferQueue::Entry& /*entry*/) {
          return ListPage(access, request, kNoDeadline);
        });
  }

  SourceClient& GetNextClient() { return clients_[request_count_++ % kClientCount]; }

  Runtime& runtime_;
  const std::chrono::milliseconds timeout_;
  std::array<SourceClient, kClientCount> clients_;
  size_t request_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenS3Source(CopyLoop& loop, const StoreOptions& options,
                                             std::chrono::milliseconds timeout) {
  auto source = std::make_unique<S3Source>(loop.loop(), timeout);
  DEED_RETURN_IF_ERROR(source->Open(loop, options));
  return {std::move(source)};
}

}  // namespace deed

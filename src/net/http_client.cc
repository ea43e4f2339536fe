#include "net/http_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/errors.h"
#include "base/names.h"
#include "net/http_client_connection.h"
#include "net/http_tls.h"
#include "net/http_wire.h"

namespace deed {
namespace {

// S3 closes an idle connection after about 5 s. Closing first avoids a race with the next request.
constexpr Duration kMaxIdleTime = 4s;
// Bursts recur, and a handshake costs as much CPU time as ten requests. So for this long after a
// pool has grown, its requests keep all its connections from expiring.
constexpr Duration kPeakLifetime = 60s;
// An abandoned request that only awaits its response costs nothing, unlike one that transfers
// bytes.
constexpr Duration kMaxAbandonedWaitTime = 10s;
constexpr Duration kMaxAbandonedTransferTime = 2s;
// In an overload every request is abandoned. Replacing their connections would add a handshake to
// each, and sustain the overload. So only suspect connections are evicted: one in this interval,
// and one after each timely response, so that the usable connections double per round trip after an
// outage.
constexpr Duration kMinEvictionInterval = 50ms;
constexpr Duration kMinEvictedGetAge = 500ms;  // An earlier response is timely.
constexpr Duration kSweepInterval = 500ms;
// A handshake that takes longer has probably lost a packet, and no longer delays the others.
constexpr Duration kMaxCountedHandshakeTime = 100ms;
constexpr size_t kMaxCheckedCallCount = 8;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;
// Such a request fits in TCP's initial window. It is first polled after most have ended.
constexpr size_t kMaxSmallRequestBytes = size_t{14} << 10;
constexpr Duration kSmallRequestPollDelay = 100ms;

// Each call holds one of `max_connection_count` slots, granted in FIFO order. A spare connection
// (idle, or busy with an abandoned request) holds none, but counts toward the same limit.
class ConnectionPool {
 public:
  ConnectionPool(std::shared_ptr<HttpOrigin> origin, const HttpClientOptions& options,
                 HttpClient::OverdueGetPolicy policy)
      : shared_origin_(std::move(origin)),
        origin_(*shared_origin_),
        max_connection_count_(options.max_connection_count),
        max_handshake_count_(options.max_handshake_count),
        evicts_gets_(policy == HttpClient::OverdueGetPolicy::kFail),
        sweeper_(origin_.loop),
        granter_(origin_.loop) {}

  Task<Result<HttpResponse>> Send(Cord request, std::string_view method, TimePoint deadline,
                                  TransferProgress* progress) {
    const TimePoint start_time = origin_.loop.GetTime();
    Call call(*this);
    waiting_calls_.push_back(call);
    GrantSlots();
    if (!call.has_slot && !is_closed_) {
      co_await call.slot_granted.Wait(
          progress != nullptr ? std::min(deadline, progress->GetTimeoutTime()) : deadline);
    }
    if (is_closed_) {
      co_return GetClosedError();
    }
    const TimePoint now = origin_.loop.GetTime();
    origin_.loop.RecordStage<"store.slot_wait">(now - start_time);
    if (!call.has_slot || now >= deadline) {
      co_return MakeError(StatusCode::kUnavailable, "timeout before the request was sent");
    }
    const bool is_small = request.size() <= kMaxSmallRequestBytes;
    call.result = call.connection->StartExchange(std::move(request), method == "HEAD");
    if (evicts_gets_ && method == "GET") {
      call.eviction_time = now + kMinEvictedGetAge;
    }
    if (call.is_handshake_counted) {
      co_await call.result.RunUntilReady(
          call.connection->WaitUntilConnected(std::min(deadline, now + kMaxCountedHandshakeTime)));
      EndHandshake(call);
      GrantSlots();
    }
    if (!co_await (progress != nullptr ? WaitWhileProgressing(call, *progress, is_small, deadline)
                                       : call.result.Wait(deadline))) {
      co_return MakeError(StatusCode::kUnavailable, "timeout before the response was complete");
    }
    if (call.result.Get().ok() && origin_.loop.GetTime() < now + kMinEvictedGetAge) {
      next_eviction_time_ = TimePoint::min();
    }
    co_return std::move(call.result.Get());
  }

  std::shared_ptr<ConnectionPool> CreateSibling(size_t max_connection_count,
                                                HttpClient::OverdueGetPolicy policy) const {
    return std::make_shared<ConnectionPool>(
        shared_origin_,
        HttpClientOptions{.max_connection_count = max_connection_count,
                          .max_handshake_count = max_handshake_count_},
        policy);
  }

  // Fails all calls and closes all connections.
  void Close() {
    is_closed_ = true;
    sweeper_.CancelAll();
    granter_.CancelAll();
    idle_spares_.clear();
    busy_spares_.clear();
    for (Call& call : waiting_calls_) {
      call.slot_granted.NotifyAll();
    }
    for (Call& call : running_calls_) {
      call.connection.reset();
      call.result.Set(GetClosedError());
    }
  }

 private:
  struct Call : boost::intrusive::list_base_hook<AutoUnlink> {
    explicit Call(ConnectionPool& owner) : pool(owner) {}
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() { pool.Release(*this); }

    ConnectionPool& pool;
    bool has_slot = false;
    bool is_handshake_counted = false;
    TimePoint eviction_time = kNoDeadline;  // The earliest one.
    Condition slot_granted;
    std::unique_ptr<HttpClientConnection> connection;
    Future<Result<HttpResponse>> result;
  };

  struct Spare {
    std::unique_ptr<HttpClientConnection> connection;
    TimePoint release_time;
  };

  static Status GetClosedError() { return {StatusCode::kUnavailable, "HTTP client was destroyed"}; }

  // Polls, because the kernel reports no event when the peer acknowledges buffered bytes.
  Task<bool> WaitWhileProgressing(const Call& call, TransferProgress& progress,
                                  bool is_small_request, TimePoint deadline) {
    const TimePoint start_time = origin_.loop.GetTime();
    bool is_poll_delayed = is_small_request;
    bool is_awaiting_response = false;
    for (TimePoint now = start_time; now < std::min(deadline, progress.GetTimeoutTime());) {
      const Duration interval =
          is_poll_delayed ? kSmallRequestPollDelay
                          : std::clamp((now - start_time) / 8, kMinPollInterval, kMaxPollInterval);
      if (!call.result.IsReady()) {
        co_await call.result.RunUntilReady(call.connection->WaitForResponseHead(
            std::min({deadline, progress.GetTimeoutTime(),
                      is_awaiting_response ? kNoDeadline : now + interval})));
      }
      if (call.result.IsReady()) {
        co_return true;
      }
      now = origin_.loop.GetTime();
      is_awaiting_response = call.connection->RecordProgress(
          progress, std::exchange(is_poll_delayed, false) ? start_time : now);
    }
    co_return false;
  }

  void GrantSlots() {
    while ((used_slot_count_ < max_connection_count_ || evicts_gets_) && !waiting_calls_.empty()) {
      Call& call = waiting_calls_.front();
      call.connection = TakeIdleConnection();
      if (call.connection == nullptr) {
        if (handshake_count_ >= max_handshake_count_ || !TryFreeConnection()) {
          if (MayEvict() && granter_.size() == 0) {
            granter_.Spawn(GrantSlotsAsSparesEnd());
          }
          return;
        }
        CreateConnection(call);
      }
      waiting_calls_.pop_front();
      running_calls_.push_back(call);
      ++used_slot_count_;
      call.has_slot = true;
      call.slot_granted.NotifyAll();
    }
  }

  void Release(Call& call) {
    call.unlink();
    EndHandshake(call);
    if (call.connection != nullptr && !call.connection->IsClosed()) {
      call.connection->Abandon();
      call.connection->ReportIfOverdue();
      std::deque<Spare>& spares = call.connection->IsBusy() ? busy_spares_ : idle_spares_;
      spares.push_back({std::move(call.connection), origin_.loop.GetTime()});
      if (sweeper_.size() == 0) {
        sweeper_.Spawn(SweepSpares());
      }
    }
    used_slot_count_ -= call.has_slot ? 1 : 0;
    GrantSlots();
  }

  // A hedge must avoid the suspect connections before the first request has failed. Only the
  // oldest calls are checked, so that the cost does not grow with their number.
  void ReportOverdueExchanges() {
    auto call = running_calls_.begin();  // views::take would count the whole list.
    for (size_t count = 0; count < kMaxCheckedCallCount && call != running_calls_.end();
         ++count, ++call) {
      if (call->connection != nullptr) {
        call->connection->ReportIfOverdue();
      }
    }
  }

  // Prefers the most recently used connection, so that surplus connections expire, unless one that
  // a recent peak needed is about to expire.
  std::deque<Spare>::iterator SelectIdleSpare() {
    const auto is_available = [](const Spare& spare) { return spare.connection->IsAvailable(); };
    const TimePoint now = origin_.loop.GetTime();
    const auto oldest = std::ranges::find_if(idle_spares_, is_available);
    if (oldest == idle_spares_.end() ||
        (now < peak_end_time_ && now - oldest->release_time >= kMaxIdleTime / 2)) {
      return oldest;
    }
    return std::prev(std::find_if(idle_spares_.rbegin(), idle_spares_.rend(), is_available).base());
  }

  std::unique_ptr<HttpClientConnection> TakeIdleConnection() {
    ReportOverdueExchanges();
    CollectEndedSpares();
    for (auto spare = SelectIdleSpare(); spare != idle_spares_.end(); spare = SelectIdleSpare()) {
      std::unique_ptr<HttpClientConnection> connection = std::move(spare->connection);
      idle_spares_.erase(spare);
      connection->CloseIfStale();
      if (!connection->IsClosed()) {
        return connection;
      }
    }
    return nullptr;
  }

  size_t CountSpares() const { return idle_spares_.size() + busy_spares_.size(); }

  bool MayEvict() const { return CountSpares() > 0 || evicts_gets_; }

  // A stalled server leaves every connection busy, so a call that visited them all would make a
  // backlog raise the cost of each request.
  void CollectEndedSpares() {
    if (std::exchange(collected_end_count_, origin_.abandoned_end_count) ==
        origin_.abandoned_end_count) {
      return;
    }
    for (Spare& spare : busy_spares_) {
      if (!spare.connection->IsBusy()) {
        idle_spares_.push_back({std::move(spare.connection), origin_.loop.GetTime()});
      }
    }
    std::erase_if(busy_spares_, [](const Spare& spare) { return spare.connection == nullptr; });
  }

  // Returns true if the limit admits another connection.
  bool TryFreeConnection() {
    if (used_slot_count_ + CountSpares() < max_connection_count_) {
      return true;
    }
    const TimePoint now = origin_.loop.GetTime();
    if (now < next_eviction_time_) {
      return false;
    }
    next_eviction_time_ = now + kMinEvictionInterval;
    for (std::deque<Spare>* spares : {&busy_spares_, &idle_spares_}) {
      const auto suspect = std::ranges::find_if(*spares, [](const Spare& spare) {
        spare.connection->ReportIfOverdue();
        return spare.connection->IsSuspect();
      });
      if (suspect != spares->end()) {
        origin_.loop.Count<"net.abandoned_connection_evicted">();
        spares->erase(suspect);
        return true;
      }
    }
    EvictOverdueGet();
    return false;
  }

  // Lost requests would otherwise hold all slots until their timeouts, and no request could find
  // the end of an outage. If the server is only slow, the newest one has waited least. Its slot
  // becomes free when its call ends.
  void EvictOverdueGet() {
    for (Call& call : std::views::reverse(running_calls_)) {
      if (origin_.loop.GetTime() < call.eviction_time || call.result.IsReady()) {
        continue;
      }
      call.connection->ReportIfOverdue();
      if (call.connection->IsSuspect() && call.connection->IsAwaitingResponse()) {
        origin_.loop.Count<"net.overdue_gets_evicted">();
        call.connection.reset();
        call.result.Set(Status(StatusCode::kUnavailable,
                               "the response is overdue, and other requests need the connection"));
        return;
      }
    }
  }

  Task<> GrantSlotsAsSparesEnd() {
    while (!waiting_calls_.empty() && MayEvict()) {
      GrantSlots();
      co_await origin_.abandoned_exchange_ended.Wait(origin_.loop.GetTime() + kMinEvictionInterval);
    }
    GrantSlots();
  }

  void CreateConnection(Call& call) {
    call.connection = std::make_unique<HttpClientConnection>(origin_);
    peak_end_time_ = origin_.loop.GetTime() + kPeakLifetime;
    call.is_handshake_counted = origin_.tls_context != nullptr;
    handshake_count_ += call.is_handshake_counted ? 1 : 0;
  }

  void EndHandshake(Call& call) {
    handshake_count_ -= std::exchange(call.is_handshake_counted, false) ? 1 : 0;
  }

  static Duration GetMaxSpareTime(const HttpClientConnection& connection) {
    if (!connection.IsBusy()) {
      return kMaxIdleTime;
    }
    return connection.IsAwaitingResponse() ? kMaxAbandonedWaitTime : kMaxAbandonedTransferTime;
  }

  Task<> SweepSpares() {
    while (CountSpares() > 0) {
      co_await Sleep(origin_.loop, kSweepInterval);
      const TimePoint now = origin_.loop.GetTime();
      const auto has_expired = [now](const Spare& spare) {
        spare.connection->ReportIfOverdue();
        spare.connection->CloseIfStale();
        return spare.connection->IsClosed() ||
               now - spare.release_time >= GetMaxSpareTime(*spare.connection);
      };
      std::erase_if(busy_spares_, has_expired);
      std::erase_if(idle_spares_, has_expired);
    }
  }

  std::shared_ptr<HttpOrigin> shared_origin_;
  HttpOrigin& origin_;
  size_t max_connection_count_;
  size_t max_handshake_count_;
  bool evicts_gets_;
  size_t handshake_count_ = 0;
  size_t used_slot_count_ = 0;
  TimePoint next_eviction_time_ = TimePoint::min();
  TimePoint peak_end_time_ = TimePoint::min();
  bool is_closed_ = false;
  boost::intrusive::list<Call, VariableTimeSize> waiting_calls_;
  boost::intrusive::list<Call, VariableTimeSize> running_calls_;
  std::deque<Spare> idle_spares_;  // In the order of their release.
  std::deque<Spare> busy_spares_;  // Those whose exchange ran at `collected_end_count_`.
  uint64_t collected_end_count_ = 0;
  TaskScope sweeper_;
  TaskScope granter_;
};

Result<Cord> SerializeRequest(const HttpRequestHead& head, const std::string& host, Cord body) {
  if (!IsHttpToken(head.method) || head.target.empty() ||
      !std::ranges::all_of(head.target, absl::ascii_isgraph)) {
    return MakeError(StatusCode::kInvalidArgument, "invalid method {} or unencoded target {}",
                     QuoteText(head.method), QuoteText(head.target));
  }
  std::string text;
  text.reserve(kTypicalHttpHeadBytes);
  absl::StrAppend(&text, head.method, " ", head.target, " HTTP/1.1\r\n");
  if (!FindHeader(head.headers, "Host")) {
    absl::StrAppend(&text, "Host: ", host, "\r\n");
  }
  DEED_RETURN_IF_ERROR(AppendHeaders(head.headers, text));
  if (!body.empty() || head.method == "PUT" || head.method == "POST") {
    absl::StrAppend(&text, "Content-Length: ", body.size(), "\r\n");
  }
  Cord request(std::move(text) + "\r\n");
  request.Append(std::move(body));
  return request;
}

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(std::string host, std::shared_ptr<ConnectionPool> pool)
      : host_(std::move(host)), pool_(std::move(pool)) {}
  ~PooledHttpClient() override { pool_->Close(); }

  const std::string& GetHost() const override { return host_; }

  std::unique_ptr<HttpClient> CreateSibling(size_t max_connection_count,
                                            OverdueGetPolicy policy) const override {
    return std::make_unique<PooledHttpClient>(host_,
                                              pool_->CreateSibling(max_connection_count, policy));
  }

  Task<Result<HttpResponse>> Send(HttpRequestHead head, Cord body, TimePoint deadline,
                                  std::shared_ptr<TransferProgress> progress) override {
    return SendWithPool(pool_, host_, std::move(head), std::move(body), deadline,
                        std::move(progress));
  }

 private:
  // Shares the pool, because the client may be destroyed first.
  static Task<Result<HttpResponse>> SendWithPool(std::shared_ptr<ConnectionPool> pool,
                                                 std::string host, HttpRequestHead head, Cord body,
                                                 TimePoint deadline,
                                                 std::shared_ptr<TransferProgress> progress) {
    DEED_CO_ASSIGN_OR_RETURN(Cord request, SerializeRequest(head, host, std::move(body)));
    auto response = co_await pool->Send(std::move(request), head.method, deadline, progress.get());
    if (!response.ok()) {
      co_return AddContext(response.status(), host);
    }
    co_return response;
  }

  std::string host_;
  std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::Create(EventLoop& loop,
                                                       const HttpClientOptions& options) {
  DEED_ASSIGN_OR_RETURN(auto clients, CreateForOrigins(loop, {options.base_url}, options));
  return std::move(clients.front());
}

Result<std::vector<std::unique_ptr<HttpClient>>> HttpClient::CreateForOrigins(
    EventLoop& loop, const std::vector<std::string>& base_urls, const HttpClientOptions& options) {
  if (options.max_connection_count == 0 || options.max_handshake_count == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "max_handshake_count and max_connection_count must be at least 1");
  }
  std::vector<std::unique_ptr<HttpClient>> clients;
  TlsContext tls_context;
  for (const std::string& base_url : base_urls) {
    DEED_ASSIGN_OR_RETURN(const OriginUrl url, ParseOriginUrl(base_url));
    if (url.is_secure && tls_context == nullptr) {
      DEED_ASSIGN_OR_RETURN(tls_context, CreateVerifyingContext(options.ca_file));
    }
    HttpOrigin origin{.loop = loop,
                      .host = url.address.host,
                      .dialer = Dialer(loop, url.address),
                      .tls_context = url.is_secure ? tls_context : nullptr,
                      .max_response_bytes = options.max_response_bytes,
                      .indicates_server_fault = options.indicates_server_fault};
    clients.push_back(std::make_unique<PooledHttpClient>(
        std::string(absl::StripSuffix(FormatHostPort(url.address), url.is_secure ? ":443" : ":80")),
        std::make_shared<ConnectionPool>(std::make_shared<HttpOrigin>(std::move(origin)), options,
                                         OverdueGetPolicy::kWait)));
  }
  return clients;
}

}  // namespace deed

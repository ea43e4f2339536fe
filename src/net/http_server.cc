#include "net/http_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "base/errors.h"
#include "net/http_server_connection.h"
#include "net/http_tls.h"
#include "net/listener.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kConnectionLimitPollInterval = 10ms;
constexpr Duration kHandshakeTimeout = 30s;

class ThreadedHttpServer final : public HttpServer {
 public:
  ThreadedHttpServer(HttpServerOptions options, Handler handler)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        workers_(options_.thread_count) {}

  // The first worker stops first, so no connection is handed to a stopped worker.
  ~ThreadedHttpServer() override {
    for (Worker& worker : workers_) {
      worker.loop.RunBlocking([&]() -> Task<> {
        worker.tasks.CancelAll();
        co_return;
      });
    }
  }

  Status Listen() {
    if (options_.tls) {
      DEED_ASSIGN_OR_RETURN(tls_context_, CreateServerContext(*options_.tls));
    }
    Worker& worker = workers_.front();
    return worker.loop.RunBlocking([&]() -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(Listener listener,
                               Listener::Bind(worker.loop, options_.listen_address));
      address_ = FormatHostPort(listener.GetAddress());
      worker.tasks.Spawn(AcceptConnections(std::move(listener)));
      co_return Status();
    });
  }

  const std::string& GetAddress() const override { return address_; }
  std::string GetUrl() const override { return (options_.tls ? "https://" : "http://") + address_; }

 private:
  struct Worker {
    EventLoop loop;
    TaskScope tasks{loop};
  };

  // At the connection limit, new connections wait in the kernel's backlog.
  Task<> AcceptConnections(Listener listener) {
    for (size_t index = 0;; index = (index + 1) % workers_.size()) {
      while (connection_count_ >= options_.max_connection_count) {
        co_await Sleep(workers_.front().loop, kConnectionLimitPollInterval);
      }
      Worker& worker = workers_[index];
      Tcp::socket socket = co_await listener.Accept(worker.loop);
      ++connection_count_;
      if (index == 0) {
        worker.tasks.Spawn(Serve(worker.loop, std::move(socket)));
        continue;
      }
      worker.loop.Post([this, &worker, socket = std::move(socket)]() mutable {
        worker.tasks.Spawn(Serve(worker.loop, std::move(socket)));
      });
    }
  }

  Task<> Serve(EventLoop& loop, Tcp::socket socket) {
    const absl::Cleanup release_slot = [this] { --connection_count_; };
    Stream stream(loop, std::move(socket));
    stream.SetIdleTimeout(options_.idle_timeout);
    if (tls_context_ != nullptr) {
      const std::optional<Status> handshake = co_await RunWithDeadline(
          loop, RunServerHandshake(stream, tls_context_), loop.GetTime() + kHandshakeTimeout);
      if (!handshake || !handshake->ok()) {
        co_return;
      }
    }
    co_await ServeHttpConnection(loop, stream, handler_, head_budget_);
  }

  HttpServerOptions options_;
  Handler handler_;
  TlsContext tls_context_;  // Null for plain HTTP.
  std::string address_;
  std::atomic<size_t> connection_count_ = 0;
  MemoryBudget head_budget_{options_.head_limit_bytes, "large request headers"};
  std::deque<Worker> workers_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options, Handler handler) {
  if (options.thread_count == 0 || options.max_connection_count == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "thread_count and max_connection_count must be at least 1");
  }
  auto server = std::make_unique<ThreadedHttpServer>(std::move(options), std::move(handler));
  DEED_RETURN_IF_ERROR(server->Listen());
  return std::unique_ptr<HttpServer>(std::move(server));
}

Status ValidateTlsFiles(const TlsFiles& files) { return CreateServerContext(files).status(); }

Result<bool> IsLoopbackAddress(const std::string& listen_address) {
  DEED_ASSIGN_OR_RETURN(const HostPort address, ParseHostPort(listen_address));
  DEED_ASSIGN_OR_RETURN(const auto endpoints, ResolveListenAddress(address));
  return std::ranges::all_of(
      endpoints, [](const Tcp::endpoint& endpoint) { return endpoint.address().is_loopback(); });
}

}  // namespace deed

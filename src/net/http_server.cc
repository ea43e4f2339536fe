#include "net/http_server.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "base/errors.h"
#include "net/client_registry.h"
#include "net/http_server_connection.h"
#include "net/http_tls.h"
#include "net/listener.h"
#include "runtime/combinators.h"
#include "runtime/file_limit.h"

namespace deed {
namespace {

constexpr Duration kConnectionLimitPollInterval = 10ms;
constexpr Duration kHandshakeTimeout = 30s;

class ListeningHttpServer : public HttpServer {
 public:
  const std::string& GetAddress() const override { return address_; }
  std::string GetUrl() const override { return (options_.tls ? "https://" : "http://") + address_; }
  const std::optional<ServerCertificate>& certificate() const override { return certificate_; }
  void SetCertificate(ServerCertificate certificate) override {
    DEED_CHECK(certificate_.has_value());
    certificate_ = std::move(certificate);
  }

 protected:
  ListeningHttpServer(HttpServerOptions options, Handler handler)
      : options_(std::move(options)), handler_(std::move(handler)) {}

  const HttpServerOptions& options() const { return options_; }

  Result<Listener> BindListener(EventLoop& loop) {
    if (options_.tls) {
      DEED_ASSIGN_OR_RETURN(certificate_, LoadServerCertificate(*options_.tls));
    }
    DEED_ASSIGN_OR_RETURN(Listener listener, Listener::Bind(loop, options_.listen_address));
    address_ = FormatHostPort(listener.GetAddress());
    return listener;
  }

  Task<> ServeSocket(EventLoop& loop, ClientRegistry& clients, Socket socket) {
    Stream stream(loop, std::move(socket));
    stream.SetIdleTimeout(options_.idle_timeout);
    ClientRegistry::Connection connection(clients, stream);
    if (certificate_) {
      const std::optional<Status> handshake =
          co_await RunWithDeadline(loop, RunServerHandshake(stream, certificate_->context),
                                   loop.GetTime() + kHandshakeTimeout);
      if (!handshake || !handshake->ok()) {
        co_return;
      }
    }
    co_await ServeHttpConnection(loop, connection, handler_);
  }

 private:
  HttpServerOptions options_;
  Handler handler_;
  std::optional<ServerCertificate> certificate_;
  std::string address_;
};

class SharedLoopHttpServer final : public ListeningHttpServer {
 public:
  SharedLoopHttpServer(EventLoop& loop, ClientRegistry& clients, HttpServerOptions options,
                       Handler handler)
      : ListeningHttpServer(std::move(options), std::move(handler)),
        loop_(loop),
        clients_(clients) {}

  Status Listen() {
    DEED_ASSIGN_OR_RETURN(Listener listener, BindListener(loop_));
    tasks_.Spawn(AcceptConnections(std::move(listener)));
    return {};
  }

 private:
  Task<> AcceptConnections(Listener listener) {
    while (true) {
      const CpuLoad& load = clients_.cpu_load();
      listener.SetBacklog(load.IsScarce(loop_.GetTime()) ? std::optional(kShortAcceptBacklog)
                                                         : std::nullopt);
      if (load.is_saturated) {
        loop_.Count<"net.accepts_delayed">();
        co_await Sleep(loop_, kSaturatedAcceptInterval);
      }
      Socket socket = co_await listener.Accept();
      co_await clients_.WaitForFreeSlot(
          std::min(options().max_connection_count, GetOpenFileLimit() / 2));
      tasks_.Spawn(ServeSocket(loop_, clients_, std::move(socket)));
    }
  }

  EventLoop& loop_;
  ClientRegistry& clients_;
  TaskScope tasks_{loop_};
};

class ThreadedHttpServer final : public ListeningHttpServer {
 public:
  ThreadedHttpServer(HttpServerOptions server_options, Handler handler)
      : ListeningHttpServer(std::move(server_options), std::move(handler)),
        workers_(options().thread_count) {
    for (Worker& worker : workers_) {
      worker.loop.Invoke([&] {
        worker.clients = std::make_unique<ClientRegistry>(
            worker.loop,
            std::make_shared<MemoryBudget>(options().head_limit_bytes, worker.loop.CreateHandle()));
      });
    }
  }

  // The first worker stops first, so no connection is handed to a stopped worker.
  ~ThreadedHttpServer() override {
    for (Worker& worker : workers_) {
      worker.loop.Invoke([&] {
        worker.tasks.CancelAll();
        worker.clients.reset();
      });
    }
  }

  Status Listen() {
    Worker& worker = workers_.front();
    return worker.loop.Invoke([&]() -> Status {
      DEED_ASSIGN_OR_RETURN(Listener listener, BindListener(worker.loop));
      worker.tasks.Spawn(AcceptConnections(std::move(listener)));
      return {};
    });
  }

 private:
  struct Worker {
    EventLoop loop;
    std::unique_ptr<ClientRegistry> clients;
    TaskScope tasks{loop};
  };

  // At the connection limit, new connections wait in the kernel's backlog.
  Task<> AcceptConnections(Listener listener) {
    for (size_t index = 0;; index = (index + 1) % workers_.size()) {
      while (connection_count_ >= options().max_connection_count) {
        co_await Sleep(workers_.front().loop, kConnectionLimitPollInterval);
      }
      Worker& worker = workers_[index];
      Socket socket = co_await listener.Accept();
      ++connection_count_;
      if (index == 0) {
        worker.tasks.Spawn(ServeOnWorker(worker, std::move(socket)));
        continue;
      }
      worker.loop.Post([this, &worker, socket = std::move(socket)]() mutable {
        worker.tasks.Spawn(ServeOnWorker(worker, std::move(socket)));
      });
    }
  }

  Task<> ServeOnWorker(Worker& worker, Socket socket) {
    const absl::Cleanup release_slot = [this] { --connection_count_; };
    co_await ServeSocket(worker.loop, *worker.clients, std::move(socket));
  }

  std::atomic<size_t> connection_count_ = 0;
  std::deque<Worker> workers_;
};

Status ValidateOptions(const HttpServerOptions& options) {
  if (options.thread_count == 0 || options.max_connection_count == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "thread_count and max_connection_count must be at least 1");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options, Handler handler) {
  DEED_RETURN_IF_ERROR(ValidateOptions(options));
  auto server = std::make_unique<ThreadedHttpServer>(std::move(options), std::move(handler));
  DEED_RETURN_IF_ERROR(server->Listen());
  return std::unique_ptr<HttpServer>(std::move(server));
}

Result<std::unique_ptr<HttpServer>> HttpServer::StartOnLoop(EventLoop& loop,
                                                            ClientRegistry& clients,
                                                            HttpServerOptions options,
                                                            Handler handler) {
  DEED_RETURN_IF_ERROR(ValidateOptions(options));
  auto server =
      std::make_unique<SharedLoopHttpServer>(loop, clients, std::move(options), std::move(handler));
  DEED_RETURN_IF_ERROR(server->Listen());
  return std::unique_ptr<HttpServer>(std::move(server));
}

Result<bool> IsLoopbackAddress(const std::string& listen_address) {
  DEED_ASSIGN_OR_RETURN(const HostPort address, ParseHostPort(listen_address));
  DEED_ASSIGN_OR_RETURN(const auto endpoints, ResolveListenAddress(address));
  return std::ranges::all_of(
      endpoints, [](const Endpoint& endpoint) { return endpoint.address().is_loopback(); });
}

}  // namespace deed

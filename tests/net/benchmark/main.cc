// Measures the cost of an await, and HTTP and peer calls on loopback. See journal/runtime.md.
#include <malloc.h>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <future>
#include <vector>

#include "net/tls_peer_transport.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

constexpr Duration kRunTime = 1500ms;
constexpr int kAwaitCount = 20'000'000;
constexpr size_t kIdlePeerCount = 1000;

template <template <typename> typename Coroutine>
[[clang::noinline]] Coroutine<int> ReturnOne() {
  co_return 1;
}

template <template <typename> typename Coroutine>
Coroutine<void> MeasureAwaits(const char* name) {
  const TimePoint start = std::chrono::steady_clock::now();
  for (int count = 0; count < kAwaitCount;) {
    count += co_await ReturnOne<Coroutine>();
  }
  const Duration elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("{}: {:.1f} ns per await\n", name, 1e3 * elapsed / 1us / kAwaitCount);
}

// Returns the calls per second of `concurrency` closed loops.
Task<double> MeasureRate(EventLoop& loop, size_t concurrency, std::function<Task<>()> call) {
  const TimePoint start = loop.GetTime();
  size_t call_count = 0;
  const auto run_calls = [&](size_t /*index*/) -> Task<Status> {
    for (; loop.GetTime() < start + kRunTime; ++call_count) {
      co_await call();
    }
    co_return Status();
  };
  std::ignore = co_await RunInParallel(loop, concurrency, concurrency, run_calls);
  co_return 1s * static_cast<double>(call_count) / (loop.GetTime() - start);
}

void PrintRate(const std::string& name, size_t size, double rate) {
  fmt::print("{}, {} bytes echoed: {:.0f} calls/s, {:.2f} GB/s in both directions together\n", name,
             size, rate, 2e-9 * rate * static_cast<double>(size));
}

void MeasureHttp(size_t thread_count, size_t concurrency, size_t size) {
  const auto server = GetValue(HttpServer::Start({.thread_count = thread_count}, EchoBody));
  const Cord body = CreatePattern(size);
  const auto run_client = [&] {
    EventLoop loop;
    return loop.RunBlocking([&]() -> Task<double> {
      const auto client =
          GetValue(HttpClient::Create(loop, {.base_url = "http://" + server->GetAddress()}));
      co_return co_await MeasureRate(loop, concurrency, [&]() -> Task<> {
        DEED_CHECK(
            GetValue(co_await client->Send({"PUT", "/", {}}, body, kNoDeadline)).body.size() ==
            size);
      });
    });
  };
  std::vector<std::future<double>> rates(thread_count);
  std::ranges::generate(rates, [&] { return std::async(std::launch::async, run_client); });
  double total_rate = 0;
  for (auto& rate : rates) {
    total_rate += rate.get();
  }
  PrintRate(fmt::format("HTTP, {} threads per side", thread_count), size, total_rate);
}

std::unique_ptr<PeerTransport> CreateEchoPeer(EventLoop& loop) {
  auto peer = GetValue(CreateTlsPeerTransport(loop, {"127.0.0.1:0", "", std::string(32, 's')}));
  peer->SetHandler([](Cord request) -> Task<Cord> { co_return request; });
  return peer;
}

Task<> MeasurePeer(EventLoop& loop, std::string address, size_t concurrency, size_t size) {
  const auto client = CreateEchoPeer(loop);
  const Cord body = CreatePattern(size);
  std::vector<Duration> ping_times;
  const auto send_pings = [&]() -> Task<> {
    while (true) {
      co_await Sleep(loop, 1ms);
      const TimePoint start = loop.GetTime();
      GetValue(co_await client->Call(address, Cord(), kNoDeadline));
      ping_times.push_back(loop.GetTime() - start);
    }
  };
  TaskScope scope(loop);
  scope.Spawn(send_pings());
  PrintRate(
      "peer", size, co_await MeasureRate(loop, concurrency, [&]() -> Task<> {
        DEED_CHECK(GetValue(co_await client->Call(address, body, kNoDeadline)).size() == size);
      }));
  std::ranges::sort(ping_times);
  fmt::print("  concurrent ping: median {} us, maximum {} us\n",
             ping_times.at(ping_times.size() / 2) / 1us, ping_times.back() / 1us);
}

Task<> MeasureIdlePeers(EventLoop& loop, std::string address) {
  std::vector<std::unique_ptr<PeerTransport>> clients(kIdlePeerCount);
  std::ranges::generate(clients, [&] { return CreateEchoPeer(loop); });
  const size_t start_bytes = mallinfo2().uordblks;
  const TimePoint start = loop.GetTime();
  for (const auto& client : clients) {
    GetValue(co_await client->Call(address, Cord(), kNoDeadline));
  }
  fmt::print("idle peer connection: {} heap bytes for both ends, {} us for the first call\n",
             (mallinfo2().uordblks - start_bytes) / kIdlePeerCount,
             (loop.GetTime() - start) / 1us / kIdlePeerCount);
}

template <typename T>
using AsioTask = boost::asio::awaitable<T>;

void RunBenchmarks() {
  EventLoop loop;
  loop.RunBlocking([] { return MeasureAwaits<Task>("Task"); });
  boost::asio::io_context io_context(1);
  boost::asio::co_spawn(io_context, MeasureAwaits<AsioTask>("asio::awaitable"),
                        boost::asio::detached);
  io_context.run();
  for (const size_t thread_count : {1, 4}) {
    MeasureHttp(thread_count, 64, 100);
    MeasureHttp(thread_count, 4, size_t{16} << 20);
  }
  EventLoop server_loop;
  auto server = server_loop.RunBlocking(
      [&]() -> Task<std::unique_ptr<PeerTransport>> { co_return CreateEchoPeer(server_loop); });
  loop.RunBlocking([&] { return MeasurePeer(loop, server->GetAddress(), 256, 100); });
  loop.RunBlocking([&] { return MeasurePeer(loop, server->GetAddress(), 4, size_t{16} << 20); });
  loop.RunBlocking([&] { return MeasureIdlePeers(loop, server->GetAddress()); });
  server_loop.Post([server = std::move(server)] {});
}

}  // namespace
}  // namespace deed

int main() { deed::RunBenchmarks(); }

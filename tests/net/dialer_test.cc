#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "net/listener.h"
#include "tests/net/test_support.h"

namespace {

enum class DnsState { kHealthy, kStalled, kFailing };

std::atomic<DnsState> dns_state = DnsState::kHealthy;
std::atomic<int> lookup_count = 0;

}  // namespace

// Replaces the C library's function in this program, and maps "store.test" to loopback.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** result) {
  if (host != nullptr && std::string_view(host) == "store.test") {
    ++lookup_count;
    dns_state.wait(DnsState::kStalled);
    if (dns_state == DnsState::kFailing) {
      return EAI_AGAIN;
    }
    host = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, port,
                                                                                   hints, result);
}

namespace deed {
namespace {

TEST(DialerTest, UsesTheLastAddressesWhileDnsStallsOrFails) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    const Listener listener = GetValue(Listener::Bind(loop, "127.0.0.1:0"));
    Dialer dialer(loop, {.host = "store.test", .port = listener.GetAddress().port});
    dns_state = DnsState::kFailing;
    EXPECT_FALSE((co_await dialer.Connect()).ok());
    dns_state = DnsState::kHealthy;
    EXPECT_TRUE((co_await dialer.Connect()).ok());

    dns_state = DnsState::kStalled;
    for (const int initial_count = lookup_count; lookup_count == initial_count;) {
      co_await Sleep(loop, 500ms);
      EXPECT_TRUE((co_await dialer.Connect()).ok());
    }
    EXPECT_TRUE((co_await dialer.Connect()).ok());
    dns_state = DnsState::kFailing;
    dns_state.notify_all();
    co_await Sleep(loop, 100ms);
    EXPECT_TRUE((co_await dialer.Connect()).ok());
  });
}

}  // namespace
}  // namespace deed

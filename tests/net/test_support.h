// Servers, clients and raw sockets on loopback for the tests of the net layer.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "base/errors.h"
#include "net/dialer.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "runtime/combinators.h"

namespace deed {

inline constexpr Duration kTestTimeout = 120s;

template <typename T>
T GetValue(Result<T> result) {
  EXPECT_TRUE(result.ok()) << result.status().message();
  DEED_CHECK(result.ok());
  return *std::move(result);
}

// Returns `size` bytes in which a misplaced range is detectable.
inline Cord CreatePattern(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<char>(index * 0x9E3779B97F4A7C15 >> 56);
  }
  return Cord(std::move(bytes));
}

inline Task<> EchoBody(HttpExchange& exchange) {
  Result<Cord> body = co_await exchange.ReadBody(size_t{64} << 20);
  if (body.ok()) {
    std::ignore = co_await exchange.Respond({.body = *std::move(body)});
  }
}

inline Task<std::unique_ptr<Stream>> ConnectRaw(EventLoop& loop, std::string address) {
  Dialer dialer(loop, GetValue(ParseHostPort(address)));
  std::unique_ptr<Stream> stream = GetValue(co_await dialer.Connect());
  stream->SetIdleTimeout(kTestTimeout);
  co_return stream;
}

// Consumes the input once it contains `marker`, or, without one, once the connection ends.
inline Task<std::string> ReadText(Stream& stream, std::string marker = "") {
  while ((marker.empty() || !stream.GetInput().contains(marker)) &&
         (co_await stream.ReadMoreInput()).ok()) {
  }
  std::string text(stream.GetInput());
  stream.ConsumeInput(text.size());
  co_return text;
}

inline Task<> WriteText(Stream& stream, std::string text) {
  const Status status = co_await stream.Write(Cord(std::move(text)));
  EXPECT_TRUE(status.ok()) << status.message();
}

// Polls `predicate`, and fails the test after kTestTimeout.
template <typename Predicate>
Task<> WaitUntil(EventLoop& loop, Predicate predicate) {
  const TimePoint deadline = loop.GetTime() + kTestTimeout;
  while (!predicate() && loop.GetTime() < deadline) {
    co_await Sleep(loop, 1ms);
  }
  EXPECT_TRUE(predicate());
}

// Starts and ends the use of the I/O threads at random times, until it is cancelled.
inline Task<> ToggleIoThreads(EventLoop& loop) {
  while (true) {
    loop.SetIoOptions({.busy_percent = loop.GenerateBelow(4) == 0 ? 10'000U : 0U});
    co_await Sleep(loop, loop.AddJitter(1ms));
  }
}

inline uint64_t GetCounter(EventLoop& loop, const std::string& name) {
  return loop.counters().GetAll().at(name);
}

}  // namespace deed

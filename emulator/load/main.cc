// A closed-loop load generator that measures the emulator's capacity through the S3 client.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <future>
#include <string>
#include <vector>

#include "base/errors.h"
#include "emulator/model_backend.h"
#include "runtime/combinators.h"
#include "store/s3_store.h"

namespace deed {
namespace {

struct LoadOptions {
  std::string endpoint;
  std::string method = "PUT";
  size_t thread_count = 8;
  size_t connections_per_thread = 16;
  size_t object_bytes = 1024;
  int duration_s = 5;
};

// Creates one object, then overwrites or reads it until `end_time`.
Task<Status> RunConnection(EventLoop& loop, ObjectStore& store, const LoadOptions& options,
                           TimePoint end_time, uint64_t& request_count) {
  const TimePoint deadline = end_time + 60s;
  std::string bytes(options.object_bytes, '\0');
  loop.FillRandom({reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
  PutRequest put{.key = "objects/" + EncodeHex(ViewBytes(loop.GenerateBytes<16>())),
                 .body = Cord(std::move(bytes))};
  DEED_CO_ASSIGN_OR_RETURN(put.if_match, co_await store.Put(put, deadline));
  while (loop.GetTime() < end_time) {
    if (options.method == "PUT") {
      DEED_CO_ASSIGN_OR_RETURN(put.if_match, co_await store.Put(put, deadline));
    } else {
      DEED_CO_ASSIGN_OR_RETURN(const GetReply reply,
                               co_await store.Get({.key = put.key}, deadline));
      if (reply.body != put.body) {
        co_return MakeError(StatusCode::kCorrupt, "GET {} returned other bytes", put.key);
      }
    }
    request_count += loop.GetTime() <= end_time ? 1 : 0;
  }
  co_return (co_await store.Delete({put.key}, deadline)).status();
}

// Returns the number of requests that completed within the duration.
Task<Result<uint64_t>> RunClient(EventLoop& loop, const LoadOptions& options) {
  const EmulatorCredentials credentials;
  DEED_CO_ASSIGN_OR_RETURN(
      const auto store, CreateS3Store(loop, {.pool_url = "s3://deed/load",
                                             .endpoint = options.endpoint,
                                             .region = "us-east-1",
                                             .access_key_id = credentials.access_key_id,
                                             .secret_access_key = credentials.secret_access_key}));
  const TimePoint end_time = loop.GetTime() + options.duration_s * 1s;
  const size_t count = options.connections_per_thread;
  uint64_t request_count = 0;
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(loop, count, count, [&](size_t /*index*/) {
    return RunConnection(loop, *store, options, end_time, request_count);
  }));
  co_return request_count;
}

int RunLoad(const LoadOptions& options) {
  std::vector<std::future<Result<uint64_t>>> clients(options.thread_count);
  for (auto& client : clients) {
    client = std::async(std::launch::async, [&] {
      EventLoop loop;
      return loop.RunBlocking([&] { return RunClient(loop, options); });
    });
  }
  double requests_per_second = 0;
  for (auto& client : clients) {
    const Result<uint64_t> request_count = client.get();
    if (!request_count.ok()) {
      fmt::print(stderr, "deed-emulator-load: {}\n", request_count.status().message());
      return EXIT_FAILURE;
    }
    requests_per_second += static_cast<double>(*request_count) / options.duration_s;
  }
  fmt::print("{:.0f} requests/s, {:.2f} GB/s\n", requests_per_second,
             requests_per_second * static_cast<double>(options.object_bytes) / 1e9);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {
  deed::LoadOptions options;
  CLI::App app("Measures a deed-emulator that has the default bucket and credentials.");
  app.option_defaults()->always_capture_default();
  app.add_option("endpoint", options.endpoint, "http://HOST:PORT")->required();
  app.add_option("--method", options.method)->check(CLI::IsMember({"PUT", "GET"}));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 1024));
  app.add_option("--connections", options.connections_per_thread, "Per thread")
      ->check(CLI::Range(1, 128));
  app.add_option("--bytes", options.object_bytes)->check(CLI::Range(1, 64 << 20));
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argc, argv);
  return deed::RunLoad(options);
}

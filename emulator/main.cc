#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

#include "cli/option_validators.h"
#include "emulator/control_api.h"
#include "emulator/emulator.h"
#include "runtime/allocator.h"
#include "runtime/file_limit.h"
#include "runtime/termination_signals.h"

namespace deed {
namespace {

constexpr int kUsageExitCode = 2;

void AddServerOptions(CLI::App& app, EmulatorOptions& options) {
  EmulatorCredentials& credentials = options.credentials;
  app.add_option("--listen", options.listen_address, "HOST:PORT; port 0 selects a free port");
  app.add_option("--data-dir", options.data_directory, "Keep objects durably in this directory");
  app.add_option("--bucket", options.buckets, "Create this bucket if it is missing; repeatable");
  app.add_option("--threads", options.thread_count, "Number of I/O threads")
      ->transform(RequireInteger(1, 1024));
  app.add_option("--domain", options.server.domain, "Serve BUCKET.DOMAIN in virtual-host style");
  app.add_option("--access-key-id", credentials.access_key_id, "Also accepted as ID.CLIENT")
      ->check(RequireNonEmpty());
  app.add_option("--secret-access-key", credentials.secret_access_key)->check(RequireNonEmpty());
  CLI::Option* certificate = app.add_option("--tls-certificate-file", options.tls.certificate_file,
                                            "PEM certificate chain; enables HTTPS")
                                 ->check(RequireNonEmpty());
  certificate->needs(
      app.add_option("--tls-key-file", options.tls.key_file, "Its unencrypted PEM key")
          ->needs(certificate));
}

void AddSyntheticOptions(CLI::App& app, EmulatorOptions& options) {
  app.add_option("--synthetic-blobs", options.synthetic_blobs.blob_count,
                 "Number of blobs of a seeded pool, which are computed from their keys")
      ->transform(RequireInteger(0, uint64_t{1} << 36));
  app.add_option("--synthetic-extents", options.synthetic_blobs.extents_per_blob,
                 "Number of files in each of them")
      ->transform(RequireInteger(1, 65'536));
  app.add_option("--synthetic-prefix", options.synthetic_prefix, "Key prefix of their pool");
}

void AddShardOptions(CLI::App& app, ShardOptions& options) {
  CLI::Option* urls = app.add_option("--shard", options.urls,
                                     "The URL of each shard, this one included; repeatable");
  app.add_option("--shard-index", options.index, "The index of this process among --shard")
      ->transform(RequireInteger())
      ->needs(urls);
  app.add_option("--max-local-bytes", options.max_local_bytes,
                 "Above this stored size, new keys are spread over all shards")
      ->transform(RequireByteCount())
      ->default_str("unlimited")
      ->needs(urls);
  app.add_option("--shard-ca-file", options.ca_file, "PEM trust anchors for HTTPS shards")
      ->needs(urls);
}

void AddLimitOptions(CLI::App& app, StoreModelOptions& options) {
  const auto set_limits = [&](const std::string& text) {
    const Result<RequestLimits> limits = ParseRequestLimits(text);
    if (!limits.ok()) {
      throw CLI::ValidationError("--limits", limits.status().message());
    }
    options.limits = *limits;
  };
  app.add_option_function<std::string>("--limits", set_limits,
                                       "Request limits: `s3` for those of a new bucket, or JSON");
  app.add_option("--exempt-client", options.exempt_client, "A client that --limits ignores");
  app.add_flag("--enforce-prefix-rates", options.enforces_prefix_rates,
               "Throttle each key prefix above 3,500 writes or 5,500 reads per second");
  app.add_option("--client-bandwidth", options.client_bytes_per_second,
                 "Bytes per second of each client, in each direction")
      ->transform(RequireByteCount())
      ->default_str("unlimited");
}

void AddModelOptions(CLI::App& app, StoreModelOptions& options) {
  options.latency = kS3Latency;
  app.add_option_function<std::string>(
         "--latency",
         [&](const std::string& name) { options.latency = GetLatencyModels().at(name); },
         "Latency model")
      ->check(CLI::IsMember(GetLatencyModels()))
      ->default_str("s3");
  // CLI11 applies options in the order of their definition, so these two modify --latency.
  app.add_option("--connection-bandwidth", options.latency.bytes_per_second,
                 "Bytes per second of each connection")
      ->transform(RequireByteCount())
      ->default_str("by --latency");
  app.add_option("--latency-correlation", options.latency.correlation,
                 "Fraction of the variance that a client's requests share for 250 ms")
      ->check(RequireDecimal(0.0, 1.0));
  app.add_flag("--late-visibility", options.has_late_visibility,
               "Apply each write only just before its reply");
  app.add_flag("--random-etags", options.has_random_etags,
               "Give uploads random ETags instead of their MD5, as S3 does with SSE-KMS");
  app.add_option("--seed", options.seed, "Seed of the latencies and of faults without their own")
      ->transform(RequireInteger());
  app.add_option("--stats-depth", options.statistics_group_depth,
                 "Number of leading path components by which statistics are grouped")
      ->transform(RequireInteger(0, 16));
  app.add_flag("--ignore-conditions", options.defects.ignores_conditions,
               "Defect: ignore If-None-Match and If-Match in writes");
  app.add_flag("--racing-creates-win", options.defects.lets_racing_creates_win,
               "Defect: let concurrent creates of one key all succeed");
  app.add_flag("--racing-overwrites-fail", options.defects.fails_racing_overwrites,
               "Defect: answer 500 to the losers of concurrent overwrites of one key");
  app.add_flag("--overwrites-create", options.defects.lets_overwrites_create,
               "Defect: let a write with If-Match create a missing key");
  app.add_flag("--ignore-amz-checksums", options.defects.ignores_amz_checksums,
               "Defect: ignore x-amz-checksum-* in PutObject");
  app.add_flag("--ignore-content-md5", options.defects.ignores_content_md5,
               "Defect: ignore Content-MD5 in PutObject");
  app.add_flag("--accept-missing-body", options.defects.accepts_missing_body,
               "Defect: take a PutObject that ends after its headers for one of an empty object")
      ->needs("--ignore-amz-checksums");
  app.add_flag("--omit-size-in-416", options.defects.omits_size_in_416,
               "Defect: do not state the object's size in the error for an unsatisfiable range");
  app.add_flag("--versioned", options.defects.is_versioned,
               "Defect: report that versioning is enabled");
}

// The first access to a page takes 10% to 50% of the CPU time of a growing store on a virtual
// machine (journal/emulator-cpu.md). The option is off by default, since it delays the start.
void AddMemoryOption(CLI::App& app) {
  const auto preallocate = [](uint64_t byte_count) {
    if (byte_count > 0 && PreallocateMemory != nullptr && !PreallocateMemory(byte_count)) {
      throw CLI::ValidationError("--preallocate", fmt::format("cannot map {} bytes", byte_count));
    }
  };
  app.add_option_function<uint64_t>("--preallocate", preallocate,
                                    "Fault in this much memory for objects before the start")
      ->transform(RequireByteCount());
}

int RunEmulator(const EmulatorOptions& options) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("deed-emulator"));
  RaiseOpenFileLimit();
  std::signal(SIGPIPE, SIG_IGN);
  const TerminationSignals termination_signals;

  const Result<std::unique_ptr<Emulator>> emulator = Emulator::Start(options);
  if (!emulator.ok()) {
    fmt::print(stderr, "deed-emulator: {}\n", emulator.status().message());
    return EXIT_FAILURE;
  }
  fmt::print("{{\"endpoint\": \"{}\"}}\n", (*emulator)->GetEndpoint());
  std::fflush(stdout);
  termination_signals.Wait();
  // Every acknowledged write is already durable, and freeing millions of objects takes seconds.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {
  deed::EmulatorOptions options{
      .listen_address = "127.0.0.1:9000",
      .thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, 16U)};
  CLI::App app("An S3 emulator with latency models and fault injection.", "deed-emulator");
  app.option_defaults()->always_capture_default();
  deed::AddServerOptions(app, options);
  deed::AddSyntheticOptions(app, options);
  deed::AddShardOptions(app, options.shards);
  deed::AddModelOptions(app, options.model);
  deed::AddLimitOptions(app, options.model);
  deed::AddMemoryOption(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : deed::kUsageExitCode;
  }
  options.has_explicit_credentials =
      app.count("--access-key-id") > 0 && app.count("--secret-access-key") > 0;
  return deed::RunEmulator(options);
}

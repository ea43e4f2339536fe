#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "bench/volume/pool_seeder.h"
#include "library/embedded_node.h"

namespace deed {
namespace {

Status RunSeedStep(const std::string& step, const SeedOptions& options) {
  if (options.worker_index >= options.worker_count) {
    return {StatusCode::kInvalidArgument, "--worker-index must be below --workers"};
  }
  NodeOptions node_options;
  node_options.mode = NodeMode::kTransient;
  node_options.server_id = "seed";
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, Node::Open(node_options));
  return static_cast<EmbeddedNode&>(*node).RunBlocking(
      [&](LibraryComponents& components) -> Task<Status> {
        if (step == "write") {
          co_return co_await WriteSeedShare(components.pool, options);
        }
        if (step == "install") {
          co_return co_await InstallSeededIndex(components.pool, options.worker_count);
        }
        co_return Status();
      });
}

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {
  deed::SeedOptions options;
  deed::SeedLayout& layout = options.layout;
  std::string step;
  CLI::App app(
      "Seeds the new pool that DEED_POOL names. Its emulator needs the matching "
      "--synthetic-blobs and --synthetic-extents; see docs/benchmark.md.");
  app.option_defaults()->always_capture_default();
  app.add_option("--tables", layout.table_count)->check(CLI::Range(1, 1'000'000));
  app.add_option("--parts-per-table", layout.parts_per_table)->check(CLI::Range(1, 1'000'000'000));
  app.add_option("--blobs-per-part", layout.blobs_per_part)->check(CLI::Range(1, 200));
  app.add_option("--files-per-blob", layout.files_per_blob)->check(CLI::Range(1, 200));
  app.add_option("--random-hash-bytes", layout.random_hash_bytes,
                 "Of a file that shares its blob; fewer save the emulator's memory")
      ->check(CLI::Range(4, 32));
  app.add_option("step", step, "In this order: create once, write on each worker, install once")
      ->required()
      ->check(CLI::IsMember({"create", "write", "install"}));
  app.add_option("--workers", options.worker_count)->check(CLI::Range(1, 1000));
  app.add_option("--worker-index", options.worker_index);
  app.add_option("--jobs", options.job_count, "Of each worker")->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argc, argv);

  const deed::Status status = deed::RunSeedStep(step, options);
  if (!status.ok()) {
    fmt::print(stderr, "deed-seed: {}\n", status.message());
  }
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

// Serves mock nodes and prints their `--node` options, to measure the headroom of `deed bench`.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "mock_cluster.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Mock nodes for the reference workload");
  size_t node_count = 300;
  int latency_ms = 100;
  bool discards_bytes = false;
  app.add_option("--nodes", node_count)->capture_default_str();
  app.add_option("--latency-ms", latency_ms)->capture_default_str();
  app.add_flag("--discard-bytes", discards_bytes, "Saves memory; for a load without reads");
  CLI11_PARSE(app, argc, argv);
  const deed::bench::MockCluster cluster({.node_count = node_count,
                                          .latency = std::chrono::milliseconds(latency_ms),
                                          .discards_bytes = discards_bytes});
  for (const std::string& url : cluster.GetUrls()) {
    fmt::print("--node={}\n", url);
  }
  std::fflush(stdout);
  pause();
}

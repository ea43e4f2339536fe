#include "sim/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "base/errors.h"
#include "runtime/counters.h"

namespace deed::sim {
namespace {

// The timeout detects endless loops, and a seed takes over ten times as long with AddressSanitizer.
constexpr time_t kTimeoutFactor = __has_feature(address_sanitizer) ? 10 : 1;

constexpr size_t kMaxCounterCount = 1024;

// Lives in memory that the parent and all workers share.
struct SharedState {
  std::atomic<size_t> next_seed_index;
  std::atomic<uint64_t> passed_count;
  std::atomic<uint64_t> failed_count;
  std::atomic<double> virtual_seconds;
  std::array<std::atomic<uint64_t>, kMaxJobCount> running_seeds;
  std::array<std::atomic<uint64_t>, kMaxCounterCount> reaching_seed_counts;  // In name order.
};

void ReportFailure(uint64_t seed, std::string_view cause, SharedState& state) {
  ++state.failed_count;
  fmt::print("seed {} failed: {}\n", seed, cause);
  std::fflush(stdout);
}

void RecordResult(uint64_t seed, const SeedResult& result, SharedState& state) {
  if (result.violations.empty()) {
    ++state.passed_count;
  } else {
    ReportFailure(seed, result.violations.front(), state);
  }
  state.virtual_seconds += result.virtual_seconds;
  // The summary has the registered names, of which `result` may have fewer or more.
  size_t index = 0;
  for (const auto& [name, initial_value] : Counters().GetAll()) {
    const auto counter = result.counters.find(name);
    state.reaching_seed_counts.at(index++) +=
        counter != result.counters.end() && counter->second > 0 ? 1 : 0;
  }
}

[[noreturn]] void RunWorker(std::span<const uint64_t> seeds, const RunnerOptions& options,
                            const std::function<SeedResult(uint64_t)>& run_seed, size_t job_index,
                            SharedState& state) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (state.failed_count < options.max_failure_count) {
    const size_t seed_index = state.next_seed_index++;
    if (seed_index >= seeds.size()) {
      break;
    }
    state.running_seeds[job_index] = seeds[seed_index];
    const itimerval cpu_timeout{
        .it_value = {.tv_sec = kTimeoutFactor * options.seed_cpu_timeout_s}};
    setitimer(ITIMER_VIRTUAL, &cpu_timeout, nullptr);
    RecordResult(seeds[seed_index], run_seed(seeds[seed_index]), state);
  }
  std::exit(0);  // Unlike _exit, runs LeakSanitizer.
}

std::string DescribeExit(int wait_status) {
  return WIFSIGNALED(wait_status)
             ? fmt::format("the process was killed: {}", strsignal(WTERMSIG(wait_status)))
             : fmt::format("the process exited with code {}", WEXITSTATUS(wait_status));
}

}  // namespace

RunSummary RunSeeds(std::span<const uint64_t> seeds, const RunnerOptions& options,
                    const std::function<SeedResult(uint64_t)>& run_seed) {
  DEED_CHECK(options.job_count <= kMaxJobCount);
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  DEED_CHECK(memory != MAP_FAILED);
  SharedState& state = *new (memory) SharedState();

  std::map<pid_t, size_t> job_indexes;
  const auto start_worker = [&](size_t job_index) {
    std::fflush(stdout);
    const pid_t pid = fork();
    DEED_CHECK(pid >= 0);
    if (pid == 0) {
      RunWorker(seeds, options, run_seed, job_index, state);
    }
    job_indexes[pid] = job_index;
  };
  for (size_t job_index = 0; job_index < options.job_count; ++job_index) {
    start_worker(job_index);
  }
  while (!job_indexes.empty()) {
    int wait_status = 0;
    const auto job = job_indexes.extract(wait(&wait_status));
    if (job && wait_status != 0) {
      ReportFailure(state.running_seeds[job.mapped()], DescribeExit(wait_status), state);
      start_worker(job.mapped());
    }
  }

  RunSummary summary{state.passed_count, state.failed_count, state.virtual_seconds,
                     Counters().GetAll()};
  size_t index = 0;
  for (auto& [name, seed_count] : summary.reaching_seed_counts) {
    seed_count = state.reaching_seed_counts.at(index++);
  }
  munmap(memory, sizeof(SharedState));
  return summary;
}

}  // namespace deed::sim

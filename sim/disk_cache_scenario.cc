#include "sim/disk_cache_scenario.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "data/disk_cache.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/world/disk.h"

namespace deed::sim {
namespace {

class DiskCacheScenario {
 public:
  DiskCacheScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 186)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {}

  SeedResult Run() {
    StartReader();
    for (int step = 0; step < kStepCount && reporter_.violations().empty(); ++step) {
      PublishPart();
      (this->*random_.DrawOneOf(
                  {&DiskCacheScenario::RestartReader, &DiskCacheScenario::DamageFile,
                   &DiskCacheScenario::DamageFile, &DiskCacheScenario::SetDiskFault,
                   &DiskCacheScenario::ClearDiskFaults, &DiskCacheScenario::EraseWhileRunning,
                   &DiskCacheScenario::EraseWhileDown, &DiskCacheScenario::EraseWhileStalled,
                   &DiskCacheScenario::RemoveAndWait}))();
      for (int count = 0; count < 3 && !parts_.empty(); ++count) {
        CheckRead(random_.DrawElement(parts_));
      }
    }
    CheckRecovery();
    for (const std::string& output : returned_outputs_) {
      reporter_.Check(output.find_first_not_of('\0') == std::string::npos,
                      "S189: a late read of the disk has changed a returned output");
    }
    CrashReader();
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .counters = cluster_.GetCounters()};
  }

 private:
  static constexpr int kStepCount = 8;
  // Two polls of `gc/state`, and the jobs that a slow disk has started.
  static constexpr Duration kSettlingTime = 15s;
  static constexpr Duration kMaxDiskDelay = 3s;

  struct PublishedPart {
    Part part;
    FileMap files;
    std::string marker;  // Every block of the files has it, unless the block is shorter.
  };

  SimNode& StartWriter() {
    cluster_.default_config().options.collector.is_enabled = false;
    cluster_.default_config().options.collector.interval = 2s;
    cluster_.default_config().options.pool_settings.pack_threshold_bytes = uint64_t{64} << 10;
    return cluster_.StartNode("writer");
  }

  void StartReader(Duration timeout = 2s) {
    reader_ = &cluster_.StartNode("reader", mode_);
    Runtime& runtime = reader_->runtime();
    cache_.emplace(reader_->pool(), directory_.CreateDisk(), directory_.CreateOffloader(runtime),
                   options_, /*memory_cache=*/nullptr);
    reader_->reader().SetDiskCache(*cache_);
    reader_->uploader().SetDiskCache(*cache_);
    reader_->Run(cache_->Start(runtime.GetTime() + timeout));
  }

  void CrashReader() {
    reader_->tasks().CancelAll();
    cache_.reset();
    cluster_.CrashNode(*reader_);
  }

  void RestartReader() {
    reporter_.Trace("the reader restarts");
    if (random_.DrawBool(0.5)) {
      reader_->Run(cache_->Close(reader_->runtime().GetTime() + 2s));
    }
    CrashReader();
    StartReader();
  }

  void PublishPart() {
    const std::string name = fmt::format("part_{}", next_part_index_++);
    PublishedPart published{.marker = "<" + name + ">"};
    for (uint64_t index = random_.DrawInteger(1, 3); index > 0; --index) {
      std::string& content = published.files[std::to_string(index)];
      for (const uint64_t size = random_.DrawSize(20, 200'000); content.size() < size;) {
        content += published.marker + std::to_string(content.size() + index);
      }
    }
    SimNode& node = mode_ != NodeMode::kReadOnly && random_.DrawBool(0.5) ? *reader_ : writer_;
    // The writer leads the table, so that a crash of the reader causes no takeover.
    std::ignore = writer_.Run(writer_.core().Commit({{Remove{"table", "absent"}}}));
    const Result<Outcome> outcome = node.Run(node.Publish({"table", name, {}}, published.files));
    const Result<Part> part = node.Run(node.core().Resolve({"table", name}));
    if (reporter_.Check(outcome.ok() && part.ok(), "liveness: {} was not published", name)) {
      published.part = *part;
      parts_.push_back(std::move(published));
    }
  }

  void CheckRead(const PublishedPart& published) {
    const auto& [path, content] = random_.DrawElement(published.files);
    const uint64_t offset = random_.DrawBool(0.5) ? 0 : random_.DrawInteger(0, content.size() - 1);
    auto outputs =
        reader_->Run(reader_->ReadRanges(published.part, {{path, offset}}, kMaxDiskDelay));
    if (reporter_.Check(outputs.ok(), "S189: the read of {} fails: {}", published.marker,
                        outputs.status().message())) {
      reporter_.Check(outputs->front() == content.substr(offset),
                      "S186: the read of {} returns other bytes", published.marker);
      std::ranges::fill(outputs->front(), '\0');
      returned_outputs_.push_back(std::move(outputs->front()));
    }
  }

  void DamageFile() {
    if (directory_.files.empty()) {
      return;
    }
    const auto [name, bytes] = random_.DrawElement(directory_.files);
    const uint64_t kind = random_.DrawInteger(0, 4);
    reporter_.Trace("{} gets damage of kind {}", name, kind);
    if (kind == 0) {
      directory_.files.erase(name);
    } else if (kind == 1) {
      bytes->resize(random_.DrawInteger(0, bytes->size()));
    } else if (kind == 2) {
      *bytes = *random_.DrawElement(directory_.files).second;
    }
    for (int count = 0; kind > 2 && count < 20 && !bytes->empty(); ++count) {
      (*bytes)[random_.DrawSize(1, bytes->size()) - 1] ^= 1;
    }
  }

  void SetDiskFault() {
    const uint64_t kind = random_.DrawInteger(0, 3);
    reporter_.Trace("the disk gets the fault of kind {}", kind);
    if (kind == 0) {
      directory_.capacity_bytes = random_.DrawInteger(0, directory_.GetSizeBytes());
    } else if (kind == 1) {
      directory_.is_read_only = true;
    } else if (kind == 2) {
      directory_.should_fail = [this] { return random_.DrawBool(0.2); };
    } else {
      directory_.get_job_delay = [this] { return random_.DrawDuration(100ms, 2 * kMaxDiskDelay); };
    }
  }

  void ClearDiskFaults() {
    directory_ = {.files = std::move(directory_.files), .lock_owner = directory_.lock_owner};
  }

  // Returns a part that the reader has read unless `skips_read`, and that is now removed.
  PublishedPart RemovePart(bool skips_read = false) {
    PublishedPart removed = std::move(parts_.back());
    parts_.pop_back();
    if (!skips_read) {
      std::ignore = reader_->Run(reader_->ReadFiles(removed.part));
    }
    const Result<Outcome> outcome =
        writer_.Run(writer_.core().Commit({{Remove{"table", removed.part.info.name}}}));
    reporter_.Check(outcome.ok(), "liveness: {} was not removed", removed.marker);
    return removed;
  }

  void Erase() {
    const Result<CollectorRunReport> report =
        writer_.Run(writer_.core().EraseGarbage(0s, writer_.runtime().GetTime() + 10min));
    reporter_.Check(report.ok(), "liveness: the erasure fails: {}", report.status().message());
  }

  void CheckIsUnreadable(const PublishedPart& erased) {
    reporter_.Check(!reader_->Run(reader_->ReadFiles(erased.part)).ok(),
                    "S187: {} is readable after its erasure", erased.marker);
  }

  void CheckIsDeleted(const PublishedPart& removed, std::string_view rule) {
    ClearDiskFaults();
    cluster_.scheduler().RunFor(kSettlingTime);
    reporter_.Check(!directory_.ContainsText(removed.marker), "{}: the disk still has {}", rule,
                    removed.marker);
  }

  // A reply with the erased bytes may arrive after the reader has learned of the erasure.
  void EraseWhileRunning() {
    reporter_.Trace("an erasure runs beside the reader");
    const bool has_late_reply = random_.DrawBool(0.5);
    const PublishedPart erased = RemovePart(/*skips_read=*/has_late_reply);
    const Duration reply_delay = random_.DrawDuration(10s, 50s);
    TaskScope reads(reader_->runtime());
    if (has_late_reply) {
      reader_->store().SetInterceptor([reply_delay](const StoreEvent& event) {
        return event.is_bulk_read && event.is_reply ? reply_delay : 0s;
      });
      SpawnFuture(reads, reader_->ReadFiles(erased.part, 1min));
    }
    Erase();
    reader_->Run(reads.Join());
    reader_->store().SetInterceptor([](const StoreEvent&) { return 0s; });
    cluster_.scheduler().RunFor(kSettlingTime);
    CheckIsUnreadable(erased);
    CheckIsDeleted(erased, "S187");
  }

  // The periodic jobs stall from before the erasure, and only the jobs of the last read run.
  void EraseWhileStalled() {
    reporter_.Trace("an erasure runs while the disk stalls");
    const PublishedPart erased = RemovePart();
    cluster_.scheduler().RunFor(1s);
    directory_.get_job_delay = [] { return 60min; };
    cluster_.scheduler().RunFor(kSettlingTime);
    ClearDiskFaults();
    Erase();
    cluster_.scheduler().RunFor(kSettlingTime);
    CheckIsUnreadable(erased);
    RestartReader();
    CheckIsDeleted(erased, "S187");
  }

  // The new process may read before it has the state of the collector.
  void EraseWhileDown() {
    reporter_.Trace("an erasure runs while the reader is down");
    const PublishedPart erased = RemovePart();
    cluster_.scheduler().RunFor(1s);
    CrashReader();
    Erase();
    StartReader(random_.DrawOneOf<Duration>({0s, 2s}));
    CheckIsUnreadable(erased);
    CheckIsDeleted(erased, "S187");
  }

  void RemoveAndWait() {
    if (options_.max_age <= 1min) {
      const PublishedPart removed = RemovePart();
      cluster_.scheduler().RunFor(options_.max_age);
      CheckIsDeleted(removed, "S188");
    }
  }

  // A disk without faults is within its limit again, and serves a part that was just read.
  void CheckRecovery() {
    ClearDiskFaults();
    cluster_.scheduler().RunFor(kSettlingTime);
    PublishPart();
    const auto read_part = [this] {
      std::ignore = reader_->Run(reader_->ReadFiles(parts_.back().part));
      cluster_.scheduler().RunFor(10ms);
      return cluster_.GetCounters().at("disk_cache.hit_bytes");
    };
    const uint64_t hit_bytes = read_part();
    read_part();  // A damaged file may have received the blocks.
    reporter_.Check(read_part() > hit_bytes, "liveness: the disk cache has no hit");
    reporter_.Check(directory_.GetSizeBytes() <= options_.limit_bytes,
                    "the disk cache has {} bytes, above its limit", directory_.GetSizeBytes());
  }

  RandomSource random_;
  SimDirectory directory_;
  Cluster cluster_;
  Reporter reporter_;
  const NodeMode mode_ = random_.DrawOneOf({NodeMode::kTransient, NodeMode::kReadOnly});
  const DiskCacheOptions options_{.limit_bytes = random_.DrawSize(3 << 19, 32 << 20),
                                  .max_age = random_.DrawOneOf<Duration>({1min, 1440min})};
  SimNode& writer_ = StartWriter();
  SimNode* reader_ = nullptr;
  std::optional<DiskCache> cache_;
  std::vector<PublishedPart> parts_;
  std::vector<std::string> returned_outputs_;  // Filled with zeros.
  int next_part_index_ = 0;
};

}  // namespace

SeedResult RunDiskCacheScenario(uint64_t seed, bool is_tracing) {
  return DiskCacheScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim

#include "sim/zonal_slot_scenario.h"

#include <memory>
#include <optional>
#include <tuple>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/two_copy_segments.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/world/store_client.h"
#include "zonal/cleanup.h"
#include "zonal/zonal_log.h"

namespace deed::sim {
namespace {

using enum StoreMethod;

constexpr int kSlotCount = 48;
constexpr int kStepsPerSlot = 8;
constexpr Duration kStepTimeout = 500ms;
constexpr Duration kStragglerDuration = 2s;
constexpr Duration kWriteDelay = 3s;
// Buckets fail for longer than this (S96).
constexpr Duration kQuorumTimeout = kStepTimeout / 5;

class SlotScenario {
 public:
  SlotScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 50)),
        cluster_({.latency = kExpressLatency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    cluster_.EnableZonalLogs();
  }

  SeedResult Run() {
    DEED_CHECK(client_.runtime.Run(store_.RefreshConfig(kNoDeadline)).ok());
    for (uint64_t index = 1; index <= kSlotCount; ++index) {
      client_.runtime.Run(RaceForSlot(CreateLogId(index << 32, 1)));
    }
    return {.violations = reporter_.violations(), .digest = reporter_.digest()};
  }

 private:
  Task<> RaceForSlot(LogId log) {
    slot_ = ObjectId::ForSegment(log, 0);
    content_.reset();
    is_collected_ = false;
    cluster_.zonal_buckets().SetFaults({});
    has_two_copy_segments_ = random_.DrawBool(0.5);
    ZonalLog first_life(store_.standard(), **store_.GetSet(1), log, kQuorumTimeout);
    ZonalLog second_life(store_.standard(), **store_.GetSet(1), log, kQuorumTimeout);
    co_await Sleep(runtime_, 200ms);
    co_await RunStep(WriteSegment(first_life, "first"));
    const bool is_acknowledged = content_.has_value();
    for (int step = 0; step < kStepsPerSlot; ++step) {
      switch (random_.DrawInteger(0, 6)) {
        case 0:
          co_await RunStep(SealSlot(0));
          break;
        case 1:
        case 2:
          co_await RunStep(WriteSegment(second_life, "second"));
          break;
        case 3:
          co_await (is_acknowledged ? RaceWithCollector(first_life, second_life)
                                    : RunStep(ReadSlot()));
          break;
        case 4:
          co_await RunStep(has_two_copy_segments_ ? ReadSlot() : CheckSlot(second_life));
          break;
        default:
          co_await RunStep(ReadSlot());
      }
    }
  }

  // Each step reaches a random subset of the buckets, and its stragglers end before the next.
  template <typename T>
  Task<std::optional<T>> RunStep(Task<T> task) {
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      cluster_.zonal_buckets().server(index).SetFaults(
          {{.methods = {kPut, kDelete, kGet, kList},
            .error_before_apply = random_.DrawBool(0.35) ? 1.0 : 0.0}});
    }
    std::optional<T> result = co_await RunWithDeadline(runtime_, std::move(task), GetDeadline());
    co_await Sleep(runtime_, kStragglerDuration);
    co_return result;
  }

  // kUnchecked needs an own head, and that of the scenario is foreign once the slot is collectable.
  Task<bool> WriteSegment(ZonalLog& life, std::string content) {
    const AttemptId id{{static_cast<uint8_t>(content.size())}};
    ZonalLog::Outcome outcome = ZonalLog::Outcome::kEnded;
    if (!has_two_copy_segments_) {
      outcome = co_await life.WriteSegment(
          Attempt::Create(slot_.ToKey(), {kAllCopiesSegmentKind, content}, id));
    } else if (co_await WriteTwoCopySegment(
                   **store_.GetSet(1),
                   Attempt::Create(slot_.ToKey(), {ObjectKind::kSegment, content}, id))) {
      outcome = ZonalLog::Outcome::kUnchecked;
    }
    if (outcome == ZonalLog::Outcome::kChecked ||
        (outcome == ZonalLog::Outcome::kUnchecked && !is_collected_)) {
      RecordContent("a writer", content);
    }
    co_return true;
  }

  Task<bool> ReadSlot() {
    const Result<ObjectMetadata> object =
        co_await ReadMetadata(client_.pool, slot_.ToKey(), GetDeadline());
    if (object.ok() && !is_collected_) {
      RecordContent("a reader", object->metadata);
    }
    reporter_.Check(object.code() != StatusCode::kMissingObject || !content_ || is_collected_,
                    "S50: {} was found empty after its content was reported", slot_.ToKey());
    co_return true;
  }

  // The read proof of a restored writer.
  Task<bool> CheckSlot(ZonalLog& life) {
    const auto check = co_await life.CheckSlots({slot_.ToKey()}, GetDeadline());
    const bool is_empty = check.ok() && check->copies.front().empty() &&
                          (check->outcome == ZonalLog::Outcome::kChecked ||
                           (check->outcome == ZonalLog::Outcome::kUnchecked && !is_collected_));
    reporter_.Check(!is_empty || !content_,
                    "S210: a read proof found {} empty after its content was reported",
                    slot_.ToKey());
    co_return true;
  }

  Task<bool> SealSlot(uint64_t sequence) {
    const ObjectId slot = ObjectId::ForSegment(slot_.GetLog(), sequence);
    const AttemptOutcome outcome =
        co_await CreateObject(client_.pool, slot.ToKey(), {ObjectKind::kSeal}, GetDeadline());
    if (!std::holds_alternative<Committed>(outcome)) {
      co_return false;
    }
    if (sequence == 0 && !is_collected_) {
      RecordContent("a sealer", "");
    }
    std::ignore = co_await EraseLosingSegments(client_.pool, slot, GetDeadline());
    co_return true;
  }

  // A checkpoint or a seal permits the deletion. The second life's write may be delayed past both.
  Task<std::optional<bool>> RaceWithCollector(ZonalLog& first_life, ZonalLog& second_life) {
    TaskScope scope(runtime_);
    if (random_.DrawBool(0.5)) {
      co_await DelayWrite(second_life, scope);
    }
    const std::optional<bool> is_collectable =
        co_await RunStep(random_.DrawBool(0.5) ? first_life.MirrorCheckpoint(1, 0) : SealSlot(1));
    if (is_collectable.value_or(false)) {
      is_collected_ = true;
      cluster_.zonal_buckets().SetFaults({});
      std::ignore = co_await DeleteKeys(client_.pool, {slot_.ToKey()}, GetDeadline());
    }
    is_write_delayed_ = false;
    co_await scope.Join(0, GetDeadline() + kStragglerDuration);
    co_return is_collectable;
  }

  // One bucket may get the write at once. The others get it, and its read-backs, after the
  // deletion.
  Task<> DelayWrite(ZonalLog& life, TaskScope& scope) {
    cluster_.zonal_buckets().SetFaults({});
    is_write_delayed_ = true;
    delayed_write_count_ = random_.DrawInteger(0, 1);
    scope.Spawn(SetFuture(WriteSegment(life, "second"), Future<bool>()));
    co_await Sleep(runtime_, 100ms);
  }

  Duration InterceptEvent(const StoreEvent& event) {
    const bool is_delayed = is_write_delayed_ && event.method != kDelete && !event.is_reply &&
                            event.key.ends_with(slot_.ToKey()) && delayed_write_count_++ > 0;
    return is_delayed ? kWriteDelay : Duration::zero();
  }

  void RecordContent(std::string_view source, const std::string& content) {
    reporter_.Trace("{} reports '{}' in {}", source, content, slot_.ToKey());
    reporter_.Check(content_.value_or(content) == content, "S50: {} reports '{}' in {}, after '{}'",
                    source, content, slot_.ToKey(), content_.value_or(""));
    content_ = content;
  }

  ZonalStore::StoreFactory CreateFactory() {
    interceptor_.SetInterceptor([this](const StoreEvent& event) { return InterceptEvent(event); });
    return cluster_.zonal_buckets().CreateFactory("client", &interceptor_);
  }

  TimePoint GetDeadline() const { return runtime_.GetTime() + kStepTimeout; }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  StoreClient client_{cluster_.scheduler(), cluster_.server(), "client"};
  SimRuntime& runtime_ = client_.runtime;
  InterceptedStore interceptor_{runtime_, client_.store};
  ZonalStore store_{client_.pool, CreateFactory()};
  ObjectId slot_ = ObjectId::ForSegment({}, 0);
  std::optional<std::string> content_;  // Empty for a seal.
  bool has_two_copy_segments_ = false;
  bool is_collected_ = false;
  bool is_write_delayed_ = false;
  uint64_t delayed_write_count_ = 0;
};

}  // namespace

SeedResult RunZonalSlotScenario(uint64_t seed, bool is_tracing) {
  return SlotScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim

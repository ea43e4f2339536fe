#pragma once

#include <gtest/gtest.h>

#include "format/keys.h"
#include "log/checkpoint_builder.h"
#include "log/head_monitor.h"
#include "log/log_tail.h"
#include "log/log_writer.h"
#include "tests/attempt/store_fixture.h"

namespace deed::log_test {

inline constexpr LogId kLog{7};

inline std::string GetSlotKey(uint64_t sequence) {
  return ObjectId::ForSegment(kLog, sequence).ToKey();
}

// `first_` writes the log, and `second_` reads and seals it.
class LogTest : public StoreFixture {
 protected:
  void OpenLog(const LogOptions& options = {}) {
    writer_.emplace(first_.pool, kLog, options);
    monitor_.emplace(first_.pool, *writer_, options,
                     *first_.runtime.Run(CreateHead(first_.pool, kLog, GetDeadline())),
                     [this](const pb::NamespaceTerm& term) {
                       released_term_ = term.term();
                       return released_term_ == 4;
                     });
  }

  uint64_t Append(size_t change_count = 1) {
    pb::Change change;
    change.set_namespace_name("table");
    change.set_term(1);
    Record record{std::vector(change_count, Change{change})};
    return writer_->Append(record, [](const auto&, const auto&) {});
  }

  Status WaitUntilEffective(uint64_t position, Duration timeout = 30s) {
    return first_.runtime.Run(writer_->WaitUntilEffective(position, GetDeadline(timeout)));
  }

  void CommitSegments(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(WaitUntilEffective(Append()).ok());
    }
  }

  // A read of such a segment transfers kDefaultMetadataBytes.
  void CommitPaddedSegment() {
    pb::Change change;
    change.set_namespace_name("table");
    change.set_term(1);
    Record record{.changes = {Change{change}},
                  .payload = Cord(std::string(kDefaultMetadataBytes, 'x'))};
    ASSERT_TRUE(WaitUntilEffective(writer_->Append(record, [](const auto&, const auto&) {})).ok());
  }

  // The reader has measured the latency of that link already, so it sends no hedges.
  void LimitReaderLink(uint64_t bytes_per_second) {
    server_.SetFaults({{.client = "second", .client_bytes_per_second = bytes_per_second}});
    for (int count = 0; count < 64; ++count) {
      second_.pool.control_reads.latency.Record(10s, 0);
    }
  }

  // Stores and names a checkpoint of all segments.
  void CreateCheckpoint() {
    CheckpointInput input{kLog, checkpoint_, writer_->TakeSegments(), {}, {}};
    input.snapshots[{"table", 1}] = {.last_index = 1};
    BuiltCheckpoint built = CheckpointBuilder(std::move(input), {}).BuildNext();
    checkpoint_ = built.metadata;
    ASSERT_TRUE(first_.runtime.Run(writer_->WaitUntilProven(checkpoint_.position())).ok());
    const Cord object =
        EncodeObject({ObjectKind::kCheckpoint, checkpoint_.SerializeAsString(), built.payload}, {});
    ASSERT_TRUE(server_.objects().Overwrite(GetCheckpointKey(), object).ok());
    ASSERT_TRUE(first_.runtime
                    .Run(monitor_->NameCheckpoint(checkpoint_.number(), checkpoint_.position(), 0))
                    .ok());
  }

  void CheckpointAndTrim() {
    CreateCheckpoint();
    TrimBelow(checkpoint_.position());
  }

  std::string GetCheckpointKey() const {
    return ObjectId::ForCheckpoint(kLog, checkpoint_.number()).ToKey();
  }

  void TrimBelow(uint64_t floor) {
    for (uint64_t sequence = 0; sequence < floor; ++sequence) {
      std::ignore = server_.objects().Delete(GetSlotKey(sequence));
    }
  }

  Result<std::shared_ptr<const LogView>> TryRefresh() {
    return second_.runtime.Run(tail_.Refresh(GetDeadline()));
  }
  LogView Refresh() { return **TryRefresh(); }
  LogView Seal() { return **second_.runtime.Run(tail_.Seal(GetDeadline())); }

  void BlockSlot(uint64_t sequence) {
    server_.SetFaults(
        {{.key_prefix = GetSlotKey(sequence), .client = "first", .error_before_apply = 1}});
  }

  std::optional<LogWriter> writer_;
  std::optional<HeadMonitor> monitor_;
  LogTail tail_{second_.pool, kLog};
  pb::Checkpoint checkpoint_;
  uint64_t released_term_ = 0;
};

}  // namespace deed::log_test

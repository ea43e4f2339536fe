// The data layer on the store model, with a fake node.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "attempt/resolver.h"
#include "catalog/manifest.h"
#include "data/damaged_blobs.h"
#include "data/part_reader.h"
#include "data/upload_session.h"
#include "emulator/model/model_store.h"
#include "sim/world/scheduler.h"
#include "tests/data/test_files.h"
#include "tests/store/matchers.h"

namespace deed {

// Encodes `files` and starts their transfers.
inline Result<Upload> StageFiles(Uploader& uploader, const EncoderOptions& options,
                                 const TestFiles& files) {
  PartEncoder encoder(options);
  for (const auto& [path, content] : files) {
    DEED_RETURN_IF_ERROR(encoder.BeginFile(path));
    DEED_RETURN_IF_ERROR(encoder.Append(content));
  }
  DEED_ASSIGN_OR_RETURN(FinishedPart part, encoder.Finish());
  auto session = std::make_shared<UploadSession>(uploader);
  for (UnhashedObject& object : encoder.TakeObjects()) {
    session->AddObject(std::move(object));
  }
  session->SetPart(std::move(part));
  return Upload(std::move(session));
}

// A pin is stale as soon as the epoch is higher.
class FakeReferenceSource final : public ReferenceSource {
 public:
  explicit FakeReferenceSource(PoolAccess& pool) : damaged_blobs(pool) {}

  Task<Result<Epoch>> Pin(TimePoint /*deadline*/) override {
    if (!pin_error.ok()) {
      co_return pin_error;
    }
    co_return epoch;
  }

  Task<> RefreshEpoch(TimePoint /*deadline*/) override { co_return; }

  std::unique_ptr<Hold> TryHold(const ObjectId& object, Epoch pin) override {
    return pin < epoch ? nullptr : std::make_unique<FakeHold>(held_keys, object.ToKey());
  }

  Task<std::optional<ObjectId>> FindIndexedBlob(Sha256Digest hash, Epoch /*pin*/,
                                                TimePoint /*deadline*/) override {
    const auto entry = indexed_generations.find(hash);
    if (entry == indexed_generations.end()) {
      co_return std::nullopt;
    }
    co_return ObjectId::ForBlob(hash, entry->second);
  }

  DamagedBlobs& GetDamagedBlobs() override { return damaged_blobs; }

  DamagedBlobs damaged_blobs;
  Epoch epoch = 5;
  Status pin_error;
  std::map<Sha256Digest, Epoch> indexed_generations;
  std::multiset<std::string> held_keys;

 private:
  class FakeHold final : public Hold {
   public:
    FakeHold(std::multiset<std::string>& keys, const std::string& key)
        : keys_(keys), entry_(keys.insert(key)) {}
    ~FakeHold() override { keys_.erase(entry_); }

   private:
    std::multiset<std::string>& keys_;
    std::multiset<std::string>::iterator entry_;
  };
};

class DataFixture : public testing::Test {
 protected:
  static constexpr uint64_t kThresholdBytes = 100 * kKiB;
  static constexpr uint64_t kChunkBytes = 300 * kKiB;  // Not a multiple of the block size.
  static constexpr LatencyModel kLatency{.write = {60ms}, .read = {25ms}};

  TimePoint GetDeadline(Duration timeout = 60s) const { return scheduler_.GetTime() + timeout; }

  uint64_t GetRequestCount(StoreMethod method) {
    return server_.GetCounters().GetRequestCount(method);
  }

  uint64_t GetCounter(const std::string& name) { return runtime_.counters().GetAll().at(name); }

  Upload StartUpload(const TestFiles& files) { return *StageFiles(uploader_, options_, files); }

  Result<const StagedContent*> WaitForContent(const Upload& upload, Duration timeout = 10min) {
    return runtime_.Run(upload->WaitForContent(GetDeadline(timeout)));
  }

  // Does what a leader does: stores the inline bytes in a new segment, and locates them.
  PartVersion Commit(const Upload& upload) {
    const Result<const StagedContent*> staged = WaitForContent(upload);
    EXPECT_EQ(staged.status().message(), "");
    const pb::Content& content = (*staged)->content;
    PartLocations locations{*DecodeFiles(content), content.spans()};
    for (pb::Span& span : locations.spans) {
      if (span.object_id().empty()) {
        const ObjectId segment = ObjectId::ForSegment({1}, next_sequence_++);
        Cord payload("other parts");
        span.set_object_id(segment.encoded());
        span.set_offset(payload.size());
        payload.Append((*staged)->inline_bytes);
        payload = EncodeObject({ObjectKind::kSegment, "", payload}, {});
        EXPECT_TRUE(server_.objects().Overwrite(segment.ToKey(), payload).ok());
      }
    }
    return {"table", "part", "v1", std::make_shared<PartLocations>(std::move(locations))};
  }

  PartVersion Publish(const TestFiles& files) { return Commit(StartUpload(files)); }

  Result<std::vector<std::string>> Read(const PartVersion& part, std::vector<FileRange> ranges) {
    const auto resolve = [this](PartRequest request, bool needs_reference) -> Task<Result<Part>> {
      co_return needs_reference&& resolve_referenced_ ? resolve_referenced_(request)
                                                      : resolve_(request);
    };
    return runtime_.Run(ReadFileRanges(reader_, resolve, part, std::move(ranges), GetDeadline()));
  }

  void ExpectFiles(const PartVersion& part, const TestFiles& files) {
    std::vector<FileRange> ranges;
    for (const auto& [path, content] : files) {
      ranges.push_back({path});
    }
    const Result<std::vector<std::string>> contents = Read(part, ranges);
    ASSERT_EQ(contents.status().message(), "");
    for (size_t index = 0; index < files.size(); ++index) {
      EXPECT_TRUE((*contents)[index] == files[index].second) << files[index].first;
    }
  }

  static std::string GetSpanKey(const PartVersion& part, int span_index) {
    return ObjectId::Decode(part.locations->spans[span_index].object_id()).value().ToKey();
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime server_runtime_{scheduler_};
  sim::SimRuntime runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kLatency}};
  ModelStore store_{server_};
  PoolAccess pool_{runtime_, store_};
  FakeReferenceSource references_{pool_};
  Uploader uploader_{pool_, references_};
  ExtentReader reader_{pool_};
  EncoderOptions options_{.pack_threshold_bytes = kThresholdBytes,
                          .chunk_bytes = kChunkBytes,
                          .max_inline_bytes = 200 * kKiB,
                          .pack_bytes = 500 * kKiB};
  std::function<Result<Part>(const PartRequest&)> resolve_;
  std::function<Result<Part>(const PartRequest&)> resolve_referenced_;  // Default: `resolve_`.
  uint64_t next_sequence_ = 0;
};

}  // namespace deed

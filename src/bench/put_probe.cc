#include "bench/put_probe.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/logging.h"
#include "store/s3_store.h"

namespace deed::bench {
namespace {

constexpr Duration kRequestTimeout = 5s;

std::string FormatKey(uint64_t index) { return fmt::format("{:010}", index); }

}  // namespace

Result<std::unique_ptr<PutProbe>> PutProbe::Create(StoreConfig config, uint64_t object_bytes) {
  auto probe = std::make_unique<PutProbe>();
  EventLoop& loop = probe->loop_;
  config.key_prefix =
      fmt::format("{}{}/", kProbeKeyPrefix, EncodeHex(ViewBytes(loop.GenerateBytes<8>())));
  std::string bytes(object_bytes, '\0');
  loop.FillRandom({reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
  probe->body_ = Cord(std::move(bytes));
  DEED_RETURN_IF_ERROR(loop.RunBlocking([&]() -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(probe->store_, CreateResolvedS3Store(loop, config));
    co_return Status();
  }));
  return probe;
}

PutProbe::~PutProbe() {
  loop_.RunBlocking([this]() -> Task<> {
    tasks_.CancelAll();
    if (const Status status = co_await DeleteObjects(); !status.ok()) {
      GetLogger().warn("objects remain under {}: {}", kProbeKeyPrefix, status.message());
    }
    store_.reset();
  });
}

void PutProbe::Start(const Schedule& schedule, double puts_per_second) {
  statistics_ = std::make_unique<Statistics>(schedule);
  loop_.Post([this, task = SendPuts(schedule, puts_per_second)]() mutable {
    tasks_.Spawn(std::move(task));
  });
}

const Statistics& PutProbe::Finish() {
  loop_.RunBlocking([this] { return tasks_.Join(); });
  return *statistics_;
}

Task<> PutProbe::SendPuts(Schedule schedule, double puts_per_second) {
  const double total_count = puts_per_second * ToSeconds(schedule.load_end - schedule.load_start);
  while (static_cast<double>(put_count_) < total_count) {
    const TimePoint time =
        schedule.load_start + FromSeconds(static_cast<double>(put_count_) / puts_per_second);
    co_await SleepUntil(time);
    tasks_.Spawn(SendPut(FormatKey(put_count_++), time));
  }
}

Task<> PutProbe::SendPut(std::string key, TimePoint scheduled_start) {
  const PutRequest request{.key = std::move(key), .body = body_};
  if ((co_await store_->Put(request, scheduled_start + kRequestTimeout)).ok()) {
    statistics_->RecordLatency(Latency::kBarePut, scheduled_start);
  } else {
    statistics_->Count(Counter::kFailedBarePut);
  }
}

Task<Status> PutProbe::DeleteObjects() {
  for (uint64_t first = 0; first < put_count_; first += kMaxKeysPerDelete) {
    std::vector<std::string> keys;
    for (uint64_t index = first; index < std::min(first + kMaxKeysPerDelete, put_count_); ++index) {
      keys.push_back(FormatKey(index));
    }
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<DeleteFailure> failures,
                             co_await store_->Delete(keys, loop_.GetTime() + kRequestTimeout));
    DEED_CO_RETURN_IF_ERROR(failures.empty() ? Status() : failures.front().error);
  }
  co_return Status();
}

}  // namespace deed::bench

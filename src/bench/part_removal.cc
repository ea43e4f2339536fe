// The methods of Generator that remove committed parts: merges and expiry.
#include <algorithm>
#include <utility>

#include "bench/generator.h"

namespace deed::bench {

using history::MutationType;

void Generator::QueueForMerge(Part part) {
  if (part.version.empty()) {
    return;
  }
  std::vector<Part>& queue = merge_queues_[{part.target.table, part.partition}];
  queue.push_back(std::move(part));
  if (queue.size() >= workload_.merge_source_count &&
      loop_.GetTime() < client_.GetSchedule().load_end) {
    operations_.Spawn(Merge(std::exchange(queue, {})));
  }
}

Task<> Generator::Merge(std::vector<Part> sources) {
  const TimePoint start = loop_.GetTime();
  const std::string partition = sources.back().partition;
  Part output{.target = sources.back().target,
              .name = CreateName("merged", partition),
              .spec = {data_random_(), 0, workload_.files_per_part}};
  for (const Part& source : sources) {
    output.spec.size = std::min(output.spec.size + source.spec.size, kMaxGeneratedPartBytes);
  }
  const bool is_renamed = random_.DrawBool(workload_.merge_rename_fraction);
  Part written = output;
  written.name.insert(client_.GetNamePrefix().size() + partition.size(), is_renamed ? "tmp_" : "");
  Operation operation = co_await CreatePut(written);
  operation.is_background = workload_.marks_merges != 0;
  if (is_renamed) {
    if (!co_await Commit(std::move(operation), written, std::nullopt)) {
      co_return;
    }
    operation = {.node = output.target.node,
                 .mutations = {CreateTransfer(MutationType::kRename, written, output)}};
  }
  for (const Part& source : sources) {
    operation.mutations.push_back(CreateMutation(MutationType::kRemove, source));
  }
  const auto latency = is_renamed ? std::optional(Latency::kRename) : std::nullopt;
  const bool is_committed = co_await Commit(std::move(operation), output, latency);
  statistics_.RecordLatency(Latency::kMerge, start);
  if (is_committed) {
    SampleReadBack(output);
    QueueForExpiry(std::move(output));
    co_return;
  }
  sources.push_back(std::move(written));
  for (Part& part : sources) {
    QueueForExpiry(std::move(part));
  }
}

void Generator::QueueForExpiry(Part part) {
  if (workload_.lifetime_s > 0 && !part.version.empty()) {
    expiry_queue_.emplace_back(loop_.GetTime() + FromSeconds(workload_.lifetime_s),
                               std::move(part));
  }
}

Task<> Generator::RemoveExpiredParts() {
  while (workload_.lifetime_s > 0) {
    const TimePoint time = expiry_queue_.empty()
                               ? loop_.GetTime() + FromSeconds(workload_.lifetime_s)
                               : expiry_queue_.front().first;
    if (time >= client_.GetSchedule().load_end) {
      co_return;
    }
    co_await SleepUntil(time);
    for (; !expiry_queue_.empty() && expiry_queue_.front().first <= loop_.GetTime();
         expiry_queue_.pop_front()) {
      operations_.Spawn(Remove(std::move(expiry_queue_.front().second)));
    }
  }
}

Task<> Generator::Remove(Part part) {
  co_await Commit(
      {.node = part.target.node, .mutations = {CreateMutation(MutationType::kRemove, part)}}, part,
      Latency::kOtherMutation);
}

}  // namespace deed::bench

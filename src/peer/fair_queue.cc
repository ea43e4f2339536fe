#include "peer/fair_queue.h"

#include <algorithm>

namespace deed {

FairQueue::Entry::Entry(FairQueue& queue, FlowKey key, TimePoint now, size_t size_bytes)
    : queue_(queue),
      flow_(&queue.flows_.try_emplace(key, key).first->second),
      arrival_time_(now),
      size_bytes_(size_bytes) {
  if (flow_->entries.empty()) {
    queue.GetRing(*flow_).push_back(*flow_);
  }
  flow_->entries.push_back(*this);
  ++queue.size_;
  queue.size_bytes_ += size_bytes;
}

FairQueue::Entry::~Entry() {
  if (!IsStarted()) {
    queue_.RemoveEntry(*this);
  }
}

std::optional<Duration> FairQueue::StartNext(TimePoint now,
                                             absl::FunctionRef<bool(const FlowKey&)> is_blocked) {
  while (HasReadyFlow()) {
    ring_index_ = (ring_index_ + 1) % kKindCount;
    Ring& ring = rings_.at(ring_index_);
    if (ring.empty()) {
      continue;
    }
    Flow& flow = ring.front();
    ring.pop_front();
    if (is_blocked(flow.key)) {
      continue;
    }
    ring.push_back(flow);
    const Duration delay = now - flow.entries.front().arrival_time_;
    Entry& entry = delay > kMaxFifoDelay ? flow.entries.back() : flow.entries.front();
    RemoveEntry(entry);
    entry.started_.NotifyAll();
    return delay;
  }
  return std::nullopt;
}

void FairQueue::ResumeFlows(const std::string& namespace_name) {
  for (auto entry = flows_.lower_bound({namespace_name});
       entry != flows_.end() && entry->first.namespace_name == namespace_name; ++entry) {
    if (Flow& flow = entry->second; !flow.is_linked()) {
      GetRing(flow).push_back(flow);
    }
  }
}

bool FairQueue::HasReadyFlow() const { return !std::ranges::all_of(rings_, &Ring::empty); }

Duration FairQueue::GetDelay(const FlowKey& key, TimePoint now) const {
  const auto entry = flows_.find(key);
  return entry == flows_.end() ? Duration::zero()
                               : now - entry->second.entries.front().arrival_time_;
}

void FairQueue::RemoveEntry(Entry& entry) {
  Flow& flow = *entry.flow_;
  flow.entries.erase(flow.entries.iterator_to(entry));
  --size_;
  size_bytes_ -= entry.size_bytes_;
  if (flow.entries.empty()) {
    flows_.erase(flows_.find(flow.key));
  }
}

}  // namespace deed

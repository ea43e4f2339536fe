#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "runtime/condition.h"

namespace deed {

// Each kind gets an equal share of an overloaded node, so a flood of publishes starves neither the
// merges that remove their parts nor the reads.
enum class RequestKind : uint8_t { kPublish, kTransaction, kRead };

struct FlowKey {
  auto operator<=>(const FlowKey&) const = default;

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, const FlowKey& key) {
    return Hasher::combine(std::move(hasher), key.namespace_name, key.kind);
  }

  std::string namespace_name;
  RequestKind kind{};
};

// Waiting requests. The kinds take turns, and so do the flows of one kind, so a backlog delays only
// its own flow.
class FairQueue {
  struct Flow;

 public:
  // Once the oldest entry of a flow has waited this long, the newest goes first. Otherwise a
  // lasting overload would start only requests whose callers are about to leave.
  static constexpr Duration kMaxFifoDelay = 2s;

  // Is queued until StartNext selects it or it is destroyed. The queue must outlive it.
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(FairQueue& queue, FlowKey key, TimePoint now, size_t size_bytes = 0);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    bool IsStarted() const { return !is_linked(); }

    // Returns false if the entry is still queued at `deadline`.
    Task<bool> WaitUntilStarted(TimePoint deadline) {
      return started_.WaitUntil([this] { return IsStarted(); }, deadline);
    }

   private:
    friend class FairQueue;

    FairQueue& queue_;
    Flow* flow_;
    TimePoint arrival_time_;
    size_t size_bytes_;
    Condition started_;
  };

  FairQueue() = default;
  FairQueue(const FairQueue&) = delete;
  FairQueue& operator=(const FairQueue&) = delete;

  // Starts one entry, and returns the delay of its flow, or nullopt if no flow is ready. A flow for
  // which `is_blocked` returns true is not ready until ResumeFlows.
  std::optional<Duration> StartNext(TimePoint now,
                                    absl::FunctionRef<bool(const FlowKey&)> is_blocked);
  void ResumeFlows(const std::string& namespace_name);

  bool HasReadyFlow() const;
  bool HasFlow(const FlowKey& key) const { return flows_.contains(key); }
  // Returns the age of the oldest entry of the flow, or zero.
  Duration GetDelay(const FlowKey& key, TimePoint now) const;
  size_t size() const { return size_; }
  size_t size_bytes() const { return size_bytes_; }

 private:
  static constexpr size_t kKindCount = std::to_underlying(RequestKind::kRead) + 1;

  // Exists while it has entries, and is in the ring of its kind while it is ready.
  struct Flow : boost::intrusive::list_base_hook<AutoUnlink> {
    explicit Flow(FlowKey flow_key) : key(std::move(flow_key)) {}

    FlowKey key;
    boost::intrusive::list<Entry> entries;  // Oldest first.
  };
  using Ring = boost::intrusive::list<Flow, VariableTimeSize>;

  Ring& GetRing(const Flow& flow) { return rings_.at(std::to_underlying(flow.key.kind)); }
  void RemoveEntry(Entry& entry);

  std::array<Ring, kKindCount> rings_;
  std::map<FlowKey, Flow> flows_;
  size_t ring_index_ = 0;
  size_t size_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace deed

#include "feed/event_merger.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <queue>
#include <string>
#include <utility>

#include "base/errors.h"
#include "catalog/version.h"
#include "format/envelope.h"
#include "routing/reads/part_decoder.h"

namespace deed {
namespace {

struct ShareLocation {
  size_t queue_index = 0;
  size_t event_index = 0;
};

// Two shards may resolve two transactions in different orders, but only if these share no name.
class TransactionGraph {
 public:
  // Starts the events of the next shard, whose names no other shard has.
  void StartShard() { last_writers_.clear(); }

  void AddShare(const pb::FeedEvent& event, ChangeEntry share) {
    size_t index = nodes_.size();
    if (event.share_count() > 1) {
      index = try_nodes_.try_emplace(event.try_id(), index).first->second;
    }
    nodes_.resize(std::max(nodes_.size(), index + 1));
    ChangeEntry& entry = nodes_[index].entry;
    entry.operation_id = share.operation_id;
    entry.principal = std::move(share.principal);
    entry.commit_time_ms = share.commit_time_ms;
    for (RemovedPart& part : share.removed) {
      AddWriter(part.name, index);
      entry.removed.push_back(std::move(part));
    }
    for (PartInfo& part : share.added) {
      AddWriter(part.name, index);
      entry.added.push_back(std::move(part));
    }
  }

  Result<std::vector<ChangeEntry>> TakeSortedEntries() {
    std::priority_queue<size_t, std::vector<size_t>, std::greater<>> ready_indexes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].predecessor_count == 0) {
        ready_indexes.push(index);
      }
    }
    std::vector<ChangeEntry> entries;
    while (!ready_indexes.empty()) {
      Node& node = nodes_[ready_indexes.top()];
      ready_indexes.pop();
      std::ranges::sort(node.entry.added, {}, &PartInfo::name);
      std::ranges::sort(node.entry.removed, {}, &RemovedPart::name);
      entries.push_back(std::move(node.entry));
      for (const size_t successor : node.successors) {
        if (--nodes_[successor].predecessor_count == 0) {
          ready_indexes.push(successor);
        }
      }
    }
    if (entries.size() != nodes_.size()) {
      return MakeError(StatusCode::kCorrupt, "the shards order two transactions differently");
    }
    return entries;
  }

 private:
  struct Node {
    ChangeEntry entry;
    std::vector<size_t> successors;
    size_t predecessor_count = 0;
  };

  void AddWriter(const std::string& name, size_t index) {
    size_t& writer = last_writers_.try_emplace(name, index).first->second;
    if (writer != index) {
      nodes_[std::exchange(writer, index)].successors.push_back(index);
      ++nodes_[index].predecessor_count;
    }
  }

  std::vector<Node> nodes_;
  std::map<uint64_t, size_t> try_nodes_;
  std::map<std::string, size_t> last_writers_;  // By name.
};

// Shortens `sizes`, the lengths of the prefixes, until they divide no transaction.
void ExcludePartialTransactions(const std::vector<EventList>& queues, std::vector<size_t>& sizes) {
  std::map<uint64_t, std::vector<ShareLocation>> shares;  // By try id.
  for (size_t queue_index = 0; queue_index < queues.size(); ++queue_index) {
    for (size_t index = 0; index < sizes[queue_index]; ++index) {
      if (const pb::FeedEvent& event = *queues[queue_index][index]; event.share_count() > 1) {
        shares[event.try_id()].push_back({queue_index, index});
      }
    }
  }
  std::vector<ShareLocation> excluded;
  for (const auto& [try_id, locations] : shares) {
    const ShareLocation& first = locations.front();
    if (locations.size() < queues[first.queue_index][first.event_index]->share_count()) {
      excluded.insert(excluded.end(), locations.begin(), locations.end());
    }
  }
  while (!excluded.empty()) {
    const ShareLocation location = excluded.back();
    excluded.pop_back();
    for (size_t& size = sizes[location.queue_index]; size > location.event_index;) {
      if (const auto node = shares.extract(queues[location.queue_index][--size]->try_id())) {
        excluded.insert(excluded.end(), node.mapped().begin(), node.mapped().end());
      }
    }
  }
}

}  // namespace

Result<ChangeEntry> DecodeEvent(const pb::FeedEvent& event, bool includes_attributes) {
  pb::FeedParts parts;
  DEED_RETURN_IF_ERROR(ParseMessage(event.parts(), parts));
  ChangeEntry entry{.operation_id = {CopyBytes<16>(event.operation_id())},
                    .principal = event.principal(),
                    .commit_time_ms = event.time_ms()};
  for (const pb::Part& part : parts.added()) {
    entry.added.push_back(GetPartInfo(part, includes_attributes));
  }
  for (const pb::Part& part : parts.removed()) {
    entry.removed.push_back({part.name(), FormatVersion(part.version())});
  }
  return entry;
}

std::vector<EventList> TakeWholeTransactions(std::vector<EventList>& queues) {
  std::vector<size_t> sizes;
  sizes.reserve(queues.size());
  for (const EventList& queue : queues) {
    sizes.push_back(std::ranges::find_if(queue, &pb::FeedEvent::has_move_target) - queue.begin());
  }
  ExcludePartialTransactions(queues, sizes);
  std::vector<EventList> prefixes;
  for (size_t index = 0; index < queues.size(); ++index) {
    EventList& queue = queues[index];
    const auto end = queue.begin() + static_cast<ptrdiff_t>(sizes[index]);
    prefixes.emplace_back(std::move_iterator(queue.begin()), std::move_iterator(end));
    queue.erase(queue.begin(), end);
  }
  return prefixes;
}

Result<std::vector<ChangeEntry>> MergeEvents(const std::vector<EventList>& prefixes,
                                             bool includes_attributes) {
  std::vector<ChangeEntry> entries;
  TransactionGraph graph;
  for (const EventList& events : prefixes) {
    graph.StartShard();
    for (const EventPointer& event : events) {
      if (event->parts().empty()) {
        continue;
      }
      DEED_ASSIGN_OR_RETURN(ChangeEntry entry, DecodeEvent(*event, includes_attributes));
      if (prefixes.size() == 1) {
        entries.push_back(std::move(entry));
      } else {
        graph.AddShare(*event, std::move(entry));
      }
    }
  }
  return prefixes.size() == 1 ? std::move(entries) : graph.TakeSortedEntries();
}

}  // namespace deed

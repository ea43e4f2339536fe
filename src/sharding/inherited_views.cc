#include "sharding/inherited_views.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <vector>

#include "catalog/view_parts.h"
#include "runtime/combinators.h"
#include "sharding/participant.h"

namespace deed {
namespace {

constexpr Duration kViewInquiryTimeout = 5s;
constexpr size_t kMaxViewInquiriesInFlight = 32;
// The least epoch of an empty set of views.
constexpr Epoch kNoViewEpoch = UINT64_MAX;

// The views of the shards from which runs were inherited, directly or through other shards.
class SourceViews {
 public:
  SourceViews(Runtime& runtime, ShardCaller& caller) : runtime_(runtime), caller_(caller) {}

  // Makes ReadSources cover `inheritance`. A source resolves its splits, joins and transfers in
  // the order of their `max_source_index`, so the inquiry for the latest one covers all.
  void AddInheritance(const pb::View::Inheritance& inheritance) {
    for (const std::string& shard_name : inheritance.source_shards()) {
      const auto [entry, is_new] = sources_.try_emplace(shard_name);
      Source& source = entry->second;
      if (is_new || source.inheritance.max_source_index() < inheritance.max_source_index()) {
        source.inheritance = inheritance;
        due_names_.insert(shard_name);
      }
    }
  }

  Task<> ReadSources() {
    while (!due_names_.empty()) {
      const std::vector<std::string> names(due_names_.begin(), due_names_.end());
      due_names_.clear();
      std::ignore = co_await RunInParallel(runtime_, names.size(), kMaxViewInquiriesInFlight,
                                           [&](size_t index) { return ReadSource(names[index]); });
    }
    while (PropagateEpochs()) {
      co_await Sleep(runtime_, Duration::zero());
    }
  }

  // Returns the least epoch of the opened views that `inheritance` stands for, or kNoViewEpoch. It
  // is 0 if a source has not answered, or can still open such a view.
  Epoch GetMinEpoch(const pb::View::Inheritance& inheritance) const {
    Epoch epoch = kNoViewEpoch;
    for (const std::string& shard_name : inheritance.source_shards()) {
      const auto& min_epochs = sources_.at(shard_name).min_epochs;
      if (const auto next = min_epochs.upper_bound(inheritance.max_source_index());
          next != min_epochs.begin()) {
        epoch = std::min(epoch, std::prev(next)->second);
      }
    }
    return epoch;
  }

  // Returns true if a direct source has a view that `inheritance` stands for, also an inherited
  // one.
  bool HasSourceView(const pb::View::Inheritance& inheritance) const {
    return std::ranges::any_of(inheritance.source_shards(), [&](const std::string& shard_name) {
      const std::vector<pb::View>& views = sources_.at(shard_name).views;
      return !views.empty() && views.front().position().index() <= inheritance.max_source_index();
    });
  }

 private:
  struct Source {
    pb::View::Inheritance inheritance;  // Of the latest inquiry.
    std::vector<pb::View> views;        // Sorted by their positions.
    // By version index: the least epoch of the opened views that those up to it stand for.
    std::map<uint64_t, Epoch> min_epochs;
  };

  Task<Status> ReadSource(std::string shard_name) {
    runtime_.Count<"view.inherited_inquiries">();
    Source& source = sources_.at(shard_name);
    PeerRequest request = CreateShardRequest(ShardId(shard_name), 0);
    pb::ViewStep& step = *request.message.mutable_shard()->mutable_view();
    step.set_action(pb::ViewStep::FIND_INHERITED);
    *step.mutable_inheritance() = source.inheritance;
    const Result<pb::Reply> reply =
        co_await caller_.Call(request, runtime_.GetTime() + kViewInquiryTimeout);
    if (!reply.ok() || reply->code() != pb::Reply::OK) {
      source.views = {pb::View()};
      co_return Status();
    }
    source.views.assign(reply->shard().views().begin(), reply->shard().views().end());
    std::ranges::sort(source.views, {}, [](const auto& view) { return view.position().index(); });
    for (const pb::View& view : source.views) {
      AddInheritance(view.inheritance());
    }
    co_return Status();
  }

  // Returns true if an epoch has fallen, which may affect the views that were inherited later.
  bool PropagateEpochs() {
    bool is_changed = false;
    for (Source& source : std::views::values(sources_)) {
      Epoch epoch = kNoViewEpoch;
      for (const pb::View& view : source.views) {
        epoch = std::min(epoch,
                         view.has_inheritance() ? GetMinEpoch(view.inheritance()) : view.epoch());
        Epoch& stored =
            source.min_epochs.try_emplace(view.position().index(), kNoViewEpoch).first->second;
        is_changed = is_changed || epoch < stored;
        stored = std::min(stored, epoch);
      }
    }
    return is_changed;
  }

  Runtime& runtime_;
  ShardCaller& caller_;
  std::map<std::string, Source> sources_;
  std::set<std::string> due_names_;
};

// The split, the join or the transfer has followed the opening of each view that `view` stands for.
// So no part that `view` contains was removed before `min_epoch` was announced.
void UpdateInheritedView(Runtime& runtime, LogSession& session, ShardLeader& shard, pb::View view,
                         Epoch min_epoch) {
  const ViewTable::Entry* entry = shard.views().table().FindLease(view.id());
  if (entry == nullptr || min_epoch <= entry->view.epoch()) {
    return;
  }
  Change change = shard.CreateChange();
  change.header.set_is_relocation(true);
  change.removed.push_back(entry->part);
  if (min_epoch == kNoViewEpoch) {
    runtime.Count<"view.released_inherited">();
  } else {
    view.set_epoch(min_epoch);
    change.added.push_back(CreateViewPart(view));
  }
  session.Append({.changes = {std::move(change)}});
}

// Returns true if a view has ended while another one still waits for an inherited view.
Task<bool> ReviewViewsOnce(Runtime& runtime, ShardCaller& caller, SessionPointer session) {
  SourceViews sources(runtime, caller);
  std::vector<std::pair<ShardLeaderPointer, pb::View>> views;
  // An idle shard is not in `active_shards`, and its inherited views must end too.
  for (const ShardId& id : session->viewed_shards()) {
    const ShardLeaderPointer shard = session->Find(id);
    if (shard == nullptr) {
      continue;
    }
    for (const ViewTable::Entry& entry : std::views::values(shard->views().table().leases())) {
      if (entry.view.has_inheritance()) {
        sources.AddInheritance(entry.view.inheritance());
        views.emplace_back(shard, entry.view);
      }
    }
  }
  co_await sources.ReadSources();
  bool has_ended_view = false;
  bool has_waiting_view = false;
  for (const auto& [shard, view] : views) {
    const Epoch min_epoch = sources.GetMinEpoch(view.inheritance());
    // S117: a chain ends from its start, so that no view outlasts the references of its parts.
    if (min_epoch == kNoViewEpoch && sources.HasSourceView(view.inheritance())) {
      has_waiting_view = true;
      continue;
    }
    if (min_epoch > view.epoch() &&
        (co_await WaitUntilAppendable(*session, shard, kNoDeadline)).ok()) {
      UpdateInheritedView(runtime, *session, *shard, view, min_epoch);
      has_ended_view = has_ended_view || min_epoch == kNoViewEpoch;
      co_await Sleep(runtime, Duration::zero());
    }
  }
  co_return has_ended_view&& has_waiting_view;
}

}  // namespace

Task<> ReviewInheritedViews(Runtime& runtime, ShardCaller& caller, SessionPointer session) {
  while (co_await ReviewViewsOnce(runtime, caller, session)) {
    co_await Sleep(runtime, Duration::zero());
  }
}

}  // namespace deed

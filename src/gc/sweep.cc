#include "gc/sweep.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <utility>

#include "attempt/reader.h"

namespace deed {
namespace {

constexpr Duration kPageTimeout = 5s;
// While rounds have garbage to process, only one in this many sweeps a small pool.
constexpr Epoch kBusyRoundsPerSweep = 4;
constexpr int64_t kObjectsPerExtraPage = 20'000'000;
constexpr int64_t kMaxPageCount = 8;
constexpr size_t kMaxTrackedProbeCount = 1000;

int64_t GetPageCount(const pb::IndexRoot& parent, const CollectorTuning& tuning) {
  uint64_t candidate_count = 0;
  for (const pb::GarbageList& list : parent.candidates()) {
    candidate_count += list.run().entry_count();
  }
  // The sweep would list the objects of a backlog again, and so lengthen it.
  if (candidate_count > tuning.max_round_entry_count) {
    return 0;
  }
  const bool is_due = parent.candidates().empty() || parent.round() % kBusyRoundsPerSweep == 0;
  return std::min(kMaxPageCount,
                  (is_due ? 1 : 0) + parent.totals().object_count() / kObjectsPerExtraPage);
}

// Returns the next page, or none after an error, and moves `cursor`.
Task<std::vector<ListedObject>> ListNextPage(ActorContext& actor, pb::SweepCursor& cursor,
                                             TimePoint deadline) {
  const bool has_token = !cursor.continuation_token().empty();
  ListRequest request{.start_after = has_token ? "" : cursor.last_key(),
                      .continuation_token = cursor.continuation_token()};
  Result<ListReply> page = co_await ListPage(actor.pool, std::move(request),
                                             std::min(deadline, actor.GetTime() + kPageTimeout));
  if (!page.ok()) {
    actor.pool.runtime.Count<"gc.failed_sweep_pages">();
    if (!has_token && !IsTransient(page.code())) {
      cursor.clear_last_key();
    }
    cursor.clear_continuation_token();
    co_return std::vector<ListedObject>();
  }
  cursor.set_continuation_token(page->continuation_token);
  if (page->continuation_token.empty()) {
    cursor.clear_last_key();
    actor.pool.runtime.Count<"gc.sweep_passes">();
  } else if (!page->objects.empty()) {
    cursor.set_last_key(page->objects.back().key);
  }
  co_return std::move(page->objects);
}

// A probe writes `probe/<attempt id>/<name>`. Other keys in that directory are not the pool's.
bool IsProbeKey(std::string_view key) {
  const std::vector<std::string> components = absl::StrSplit(ToAbslView(key), '/');
  return components.size() == 3 && components[0] == "probe" &&
         DecodeHex(components[1]).value_or("").size() == sizeof(AttemptId);
}

void TakeExpiredProbes(ActorContext& actor, std::vector<std::string>& keys) {
  std::erase_if(actor.probe_listing_times, [&](const auto& probe) {
    const bool is_expired = actor.GetTime() - probe.second >= actor.tuning.probe_lifetime;
    if (is_expired) {
      keys.push_back(probe.first);
    }
    return is_expired;
  });
}

// Only the commit of its own round can introduce an object, so one from the parent's round or
// earlier that the parent does not name is never named again.
void AddUnnamedObjects(const std::vector<pb::CollectorObject>& listed_objects,
                       const pb::CollectorObject& parent_name, const pb::IndexRoot& parent,
                       std::vector<std::string>& keys) {
  if (listed_objects.empty()) {
    return;
  }
  std::set<std::string> named_ids = {parent_name.attempt_id()};
  for (const pb::CollectorObject& object : GetNamedObjects(parent)) {
    named_ids.insert(object.attempt_id());
  }
  for (const pb::CollectorObject& object : listed_objects) {
    if (object.round() <= parent.round() && !named_ids.contains(object.attempt_id())) {
      keys.push_back(GetCollectorKey(object));
    }
  }
}

}  // namespace

Task<SweepResult> SweepPool(ActorContext& actor, pb::CollectorObject parent_name,
                            const pb::IndexRoot& parent, TimePoint deadline) {
  SweepResult result{.cursor = parent.sweep()};
  std::vector<pb::CollectorObject> collector_objects;
  for (int64_t page_index = 0; page_index < GetPageCount(parent, actor.tuning); ++page_index) {
    const std::vector<ListedObject> page = co_await ListNextPage(actor, result.cursor, deadline);
    for (const ListedObject& listed : page) {
      if (std::optional<ObjectId> object = ObjectId::ParseKey(listed.key)) {
        result.objects.push_back(*std::move(object));
      } else if (std::optional<pb::CollectorObject> name = ParseCollectorKey(listed.key)) {
        collector_objects.push_back(*std::move(name));
      } else if (IsProbeKey(listed.key) &&
                 actor.probe_listing_times.size() < kMaxTrackedProbeCount) {
        actor.probe_listing_times.emplace(listed.key, actor.GetTime());
      }
    }
    // Packs are not listed in index order, so each may cost a read of its own.
    if (result.cursor.continuation_token().empty() ||
        result.cursor.last_key().starts_with("packs/")) {
      break;
    }
  }
  AddUnnamedObjects(collector_objects, parent_name, parent, result.unused_keys);
  TakeExpiredProbes(actor, result.unused_keys);
  co_return result;
}

}  // namespace deed

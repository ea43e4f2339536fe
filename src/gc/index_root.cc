#include "gc/index_root.h"

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "attempt/register.h"
#include "format/keys.h"

namespace deed {
namespace {

constexpr std::string_view kKeyPrefix = "gc/";
constexpr size_t kRoundDigits = 12;
constexpr size_t kExpectedRootBytes = size_t{256} << 10;

}  // namespace

bool IsWellFormed(const pb::Tier& tier) {
  std::string_view last_key;
  return std::ranges::all_of(tier.runs(), [&](const pb::Run& run) {
    return run.entry_count() > 0 && run.entry_count() <= run.payload_size() &&
           run.payload_size() <= UINT32_MAX && run.lower_bound() <= run.upper_bound() &&
           std::exchange(last_key, run.upper_bound()) < run.lower_bound();
  });
}

pb::CollectorObject CreateObjectName(PoolAccess& pool, Epoch round, std::string_view content) {
  const AttemptId id = pool.CreateAttemptId(absl::MakeCordFromExternal(ToAbslView(content), [] {}));
  pb::CollectorObject object;
  object.set_round(round);
  object.set_attempt_id(std::string(ViewBytes(id.bytes)));
  return object;
}

std::string GetCollectorKey(const pb::CollectorObject& object) {
  return fmt::format("{}{:0{}x}-{}", kKeyPrefix, object.round(), kRoundDigits,
                     EncodeHex(object.attempt_id()));
}

std::optional<pb::CollectorObject> ParseCollectorKey(std::string_view key) {
  const size_t attempt_offset = kKeyPrefix.size() + kRoundDigits + 1;
  if (key.size() != attempt_offset + 2 * sizeof(AttemptId)) {
    return std::nullopt;
  }
  pb::CollectorObject object;
  object.set_round(
      ParseBigEndian(DecodeHex(key.substr(kKeyPrefix.size(), kRoundDigits)).value_or("")));
  object.set_attempt_id(DecodeHex(key.substr(attempt_offset)).value_or(""));
  return GetCollectorKey(object) == key ? std::optional(object) : std::nullopt;
}

Task<Status> WriteCollectorObject(PoolAccess& pool, pb::CollectorObject object, ObjectBody body,
                                  TimePoint deadline) {
  const std::string key = GetCollectorKey(object);
  const AttemptId id{CopyBytes<16>(object.attempt_id())};
  const AttemptOutcome outcome = co_await ResolveAttempt(
      pool, Attempt::Create(key, std::move(body), id, TrafficClass::kBulk), deadline);
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return unresolved->cause;
  }
  co_return std::holds_alternative<Committed>(outcome)
      ? Status()
      : MakeError(StatusCode::kCorrupt, "{}: the key holds another attempt's object", key);
}

Status RequireExistence(const Status& status, std::string_view key) {
  return status.code() == StatusCode::kMissingObject
             ? MakeError(StatusCode::kCorrupt, "{}: the object is missing from the store", key)
             : status;
}

Status MakeMalformedRunError(const pb::Run& run) {
  return MakeError(StatusCode::kCorrupt, "{}: corrupt run: an entry is malformed",
                   GetCollectorKey(run.object()));
}

Task<Status> ReadCollectorMetadata(PoolAccess& pool, pb::CollectorObject object, ObjectKind kind,
                                   size_t expected_bytes, google::protobuf::MessageLite& message,
                                   TimePoint deadline) {
  const std::string key = GetCollectorKey(object);
  const Result<ObjectMetadata> stored = co_await ReadMetadata(pool, key, deadline, expected_bytes);
  DEED_CO_RETURN_IF_ERROR(RequireExistence(stored.status(), key));
  if (ViewBytes(stored->trailer.attempt_id.bytes) != object.attempt_id()) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt object: its attempt id differs", key);
  }
  co_return ParseMetadata(key, *stored, kind, message);
}

Task<Result<IndexRootPointer>> ReadIndexRoot(PoolAccess& pool, pb::CollectorObject object,
                                             TimePoint deadline) {
  auto root = std::make_shared<pb::IndexRoot>();
  if (!object.attempt_id().empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadCollectorMetadata(pool, object, ObjectKind::kIndexRoot,
                                                           kExpectedRootBytes, *root, deadline));
  }
  const auto is_valid = [](const pb::Tier& tier) {
    return !tier.runs().empty() && IsWellFormed(tier);
  };
  if (!IsWellFormed(root->base()) || !std::ranges::all_of(root->tiers(), is_valid)) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt index root: a tier is malformed",
                        GetCollectorKey(object));
  }
  co_return IndexRootPointer(std::move(root));
}

Task<Result<pb::CollectorObject>> WriteIndexRoot(PoolAccess& pool, Epoch round,
                                                 const pb::IndexRoot& root, TimePoint deadline) {
  std::string metadata = root.SerializeAsString();
  const pb::CollectorObject name = CreateObjectName(pool, round, metadata);
  DEED_CO_RETURN_IF_ERROR(co_await WriteCollectorObject(
      pool, name, {ObjectKind::kIndexRoot, std::move(metadata)}, deadline));
  co_return name;
}

Task<Result<CommittedIndex>> ReadCommittedIndex(PoolAccess& pool, TimePoint deadline) {
  pb::CollectorObject unreadable_index;
  Status error;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(
        Revision<pb::CollectorState> state,
        co_await ReadRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline));
    if (!error.ok() && IsSameObject(state.value.index(), unreadable_index)) {
      co_return error;
    }
    Result<IndexRootPointer> root = co_await ReadIndexRoot(pool, state.value.index(), deadline);
    if (root.ok()) {
      co_return CommittedIndex{std::move(state.value), *std::move(root)};
    }
    // Later rounds may have superseded and deleted the root.
    error = root.status();
    unreadable_index = state.value.index();
  }
}

Task<Result<pb::LogCut>> FindCommittedCut(PoolAccess& pool, LogId log, TimePoint deadline) {
  const Result<CommittedIndex> index = co_await ReadCommittedIndex(pool, deadline);
  DEED_CO_RETURN_IF_ERROR(index.code() == StatusCode::kCorrupt ? Status() : index.status());
  const pb::LogCut* cut = index.ok() ? FindLogCut(*index->root, log) : nullptr;
  co_return cut == nullptr ? pb::LogCut() : *cut;
}

uint64_t CountEntries(const pb::Tier& tier) {
  uint64_t entry_count = 0;
  for (const pb::Run& run : tier.runs()) {
    entry_count += run.entry_count();
  }
  return entry_count;
}

pb::Tier ToTier(const GarbageLists& lists) {
  pb::Tier tier;
  for (const pb::GarbageList& list : lists) {
    *tier.add_runs() = list.run();
  }
  return tier;
}

std::vector<pb::CollectorObject> GetNamedObjects(const pb::IndexRoot& root) {
  std::vector<pb::CollectorObject> objects;
  for (const pb::Run& run : root.base().runs()) {
    objects.push_back(run.object());
  }
  for (const pb::Tier& tier : root.tiers()) {
    for (const pb::Run& run : tier.runs()) {
      objects.push_back(run.object());
    }
  }
  for (const pb::GarbageList& list : root.candidates()) {
    objects.push_back(list.run().object());
  }
  for (const pb::Marker& marker : root.markers()) {
    for (const pb::GarbageList& list : marker.lists()) {
      objects.push_back(list.run().object());
    }
  }
  return objects;
}

const pb::LogCut* FindLogCut(const pb::IndexRoot& root, LogId log) {
  const auto entry =
      std::partition_point(root.cut().begin(), root.cut().end(),
                           [&](const pb::LogCut& cut) { return cut.log_id() < log.value; });
  return entry != root.cut().end() && entry->log_id() == log.value ? &*entry : nullptr;
}

GarbageTotals SumGarbage(const pb::IndexRoot& root, Epoch deleted_round) {
  GarbageTotals totals;
  const auto add_lists = [&](const GarbageLists& lists) {
    for (const pb::GarbageList& list : lists) {
      totals.object_count += list.object_count();
      totals.byte_count += list.byte_count();
    }
  };
  add_lists(root.candidates());
  for (const pb::Marker& marker : root.markers()) {
    if (marker.round() > deleted_round) {
      add_lists(marker.lists());
    }
  }
  return totals;
}

void AddToTotals(const IndexValue& value, int64_t sign, pb::IndexRoot::Totals& totals) {
  if (value.HasReferences()) {
    totals.set_object_count(totals.object_count() + sign);
    totals.set_object_bytes(totals.object_bytes() + sign * value.object_size);
    totals.set_referenced_bytes(totals.referenced_bytes() + sign * value.referenced_bytes);
  }
}

}  // namespace deed

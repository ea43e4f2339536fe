#include "sim/damage/injector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/namespace_state.h"
#include "catalog/shard_map.h"
#include "format/compression.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "log/segment_copy.h"
#include "pool/binding.h"
#include "sim/stored_message.h"

namespace deed::sim {
namespace {

using enum StoredKind;

StoredKind ClassifyRegister(const std::string& key) {
  if (key == kCollectorStateKey) {
    return kCollectorState;
  }
  if (key.ends_with(".ns")) {
    return ParseBindingKey(key) ? kBinding : kBindingMarker;
  }
  if (key.starts_with(kUnloadedDirectoryPrefix)) {
    return kUnloadedDirectory;
  }
  return key.starts_with("members/") ? kMemberShard : kHead;
}

std::optional<StoredKind> ClassifyObject(const std::string& key, const Cord& body) {
  static const std::map<ObjectKind, StoredKind> kKinds = {
      {ObjectKind::kPool, kPool},
      {ObjectKind::kPeerSecret, kSecret},
      {ObjectKind::kRegistration, kRegistration},
      {ObjectKind::kSegment, kSegment},
      {ObjectKind::kSeal, kSeal},
      {ObjectKind::kCheckpoint, kCheckpoint},
      {ObjectKind::kPack, kPack},
      {ObjectKind::kBlob, kBlob},
      {ObjectKind::kIndexRoot, kIndexObject},
      {ObjectKind::kRun, kIndexObject}};
  const ObjectKind kind = DecodeTrailer(body)->kind;
  if (kind == ObjectKind::kProbe || kind == ObjectKind::kGenerationMarker ||
      kind == ObjectKind::kUnwrittenMarker || key.starts_with("probe/") ||
      key.starts_with(kFenceDirectory)) {
    return std::nullopt;
  }
  return kind == ObjectKind::kRegister ? ClassifyRegister(key) : kKinds.at(kind);
}

template <typename Message>
Message DecodeRegister(const Cord& body) {
  return ParseOrAbort<Message>(DecodeOrAbort<pb::Register>(body).value());
}

std::optional<std::string> ParseMarkerKey(std::string_view key) {
  return ParseBindingKey(key.substr(std::string_view(kBindingMarkerPrefix).size()));
}

// Returns an empty map for a namespace that was never split.
pb::ShardMap DecodeShardMap(const pb::BindingMarker& marker) {
  pb::ShardMap map;
  for (const std::string& frame : marker.snapshot()) {
    const DecodedPiece piece(ParseOrAbort<pb::SnapshotPiece>(Decompress(frame).value()));
    for (const PartPointer& part : piece.parts) {
      if (part->name() == kMapPartName) {
        ParseControlPart(*part, map);
      }
    }
  }
  return map;
}

}  // namespace

std::string Damage::Describe() const {
  constexpr std::array kNames = {"deletion", "bit flip", "truncation", "rollback"};
  return fmt::format("{} of {}", kNames.at(std::to_underlying(kind)), key);
}

bool Damage::MayLoseRecords(std::string_view namespace_name) const {
  if (object_kind != kBindingMarker) {
    return object_kind == kSegment || object_kind == kSeal || object_kind == kCheckpoint;
  }
  const std::optional<std::string> shard_name = ParseMarkerKey(key);
  return shard_name && GetNamespaceOfShard(*shard_name) == namespace_name &&
         !DecodeRegister<pb::BindingMarker>(original_body).snapshot().empty();
}

bool Damage::MayLoseName(std::string_view part_name) const {
  if (object_kind != kBindingMarker) {
    return true;
  }
  const pb::ShardMap map = DecodeShardMap(DecodeRegister<pb::BindingMarker>(original_body));
  return GetShardOfName(map, GetCurrentGeneration(map), part_name) ==
         GetShardNumber(ParseMarkerKey(key).value());
}

void DamageInjector::Observe(const AppliedChange& change) {
  const Result<Trailer> trailer = DecodeTrailer(change.body);
  if (!change.is_delete && trailer.ok() && trailer->kind == ObjectKind::kRegister) {
    register_versions_[change.key].push_back(change.body);
  }
}

Damage DamageInjector::InjectDamage() {
  Damage damage = DrawDamage();
  while (IsUndetectable(damage)) {
    damage = DrawDamage();
  }
  const std::string& key = damage.key;
  const uint64_t offset = random_.DrawInteger(0, damage.original_body.size() - 1);
  if (damage.kind == DamageKind::kDeletion) {
    DEED_CHECK(objects_.Delete(key).ok());
  } else if (damage.kind == DamageKind::kBitFlip) {
    DEED_CHECK(objects_.Corrupt(key, offset).ok());
  } else if (damage.kind == DamageKind::kTruncation) {
    DEED_CHECK(objects_.Overwrite(key, damage.original_body.Subcord(0, offset)).ok());
  } else {
    const std::vector<Cord>& versions = register_versions_.at(key);
    const size_t age =
        random_.DrawBool(0.2) ? versions.size() - 1 : random_.DrawSize(1, versions.size() - 1);
    DEED_CHECK(objects_.Overwrite(key, versions[versions.size() - 1 - age]).ok());
  }
  // Nothing reports the damage of a fence object, which must have no effect. So it is added to half
  // of the runs, instead of being drawn.
  for (const std::string& fence_key : objects_.ListKeys(kFenceDirectory)) {
    if (offset % 2 == 0) {
      DEED_CHECK(objects_.Corrupt(fence_key, FindBody(fence_key)->size() - 1).ok());
    }
  }
  damage.damaged_body = FindBody(key);
  return damage;
}

std::optional<Cord> DamageInjector::FindBody(const std::string& key) const {
  const Result<StoredObject> object = objects_.Get(key);
  return object.ok() ? std::optional(object->body) : std::nullopt;
}

Damage DamageInjector::DrawDamage() {
  std::map<StoredKind, std::vector<std::string>> keys;
  for (const std::string& key : objects_.ListKeys()) {
    if (const std::optional<StoredKind> kind = ClassifyObject(key, objects_.Get(key)->body)) {
      keys[*kind].push_back(key);
    }
  }
  // Damage to these kinds has the most outcomes.
  StoredKind object_kind = random_.DrawOneOf({kBinding, kHead, kSegment, kCheckpoint});
  if (!keys.contains(object_kind) || random_.DrawBool(0.6)) {
    object_kind = random_.DrawElement(keys).first;
  }
  const std::string& key = random_.DrawElement(keys.at(object_kind));
  const bool is_rollback = register_versions_[key].size() > 1 && random_.DrawBool(0.6);
  const DamageKind kind =
      random_.DrawOneOf({DamageKind::kDeletion, DamageKind::kBitFlip, DamageKind::kTruncation});
  return {key, object_kind, is_rollback ? DamageKind::kRollback : kind, objects_.Get(key)->body};
}

bool DamageInjector::IsUndetectable(const Damage& damage) const {
  if (damage.object_kind == kBinding) {
    const Result<StoredObject> marker =
        objects_.Get(GetBindingMarkerKey(ParseBindingKey(damage.key).value_or("")));
    if (!marker.ok()) {
      return true;
    }
    // A term that no leader has served has no record, so its rollback loses nothing (S78).
    const auto value = DecodeRegister<pb::BindingMarker>(marker->body);
    return damage.kind == DamageKind::kRollback &&
           std::max(value.term(), value.served_term()) <
               GetCurrentTerm(DecodeRegister<pb::Binding>(damage.original_body)).term();
  }
  if (damage.object_kind != kSegment || damage.kind != DamageKind::kDeletion) {
    return false;
  }
  const pb::Slot slot = DecodeOrAbort<pb::Segment>(damage.original_body).slot();
  const LogId log{slot.log_id()};
  uint64_t proven_position = DecodeRegister<pb::Head>(objects_.Get(GetHeadKey(log))->body).floor();
  for (uint64_t sequence = slot.sequence() + 1;; ++sequence) {
    const Result<StoredObject> next = objects_.Get(ObjectId::ForSegment(log, sequence).ToKey());
    if (!next.ok()) {
      return proven_position <= slot.sequence();
    }
    if (DecodeTrailer(next->body)->kind == ObjectKind::kSeal) {
      proven_position =
          std::max(proven_position, sequence - DecodeOrAbort<pb::Seal>(next->body).distance());
      continue;
    }
    const auto segment = DecodeOrAbort<pb::Segment>(next->body);
    if (FindCopy(segment, slot.sequence()) != nullptr) {
      return true;  // The copy takes its place.
    }
    proven_position = std::max(proven_position, segment.durable_position());
  }
}

}  // namespace deed::sim

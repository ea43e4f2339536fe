#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/random_source.h"

namespace deed::sim {

enum class StoredKind {
  kPool,
  kSecret,
  kMemberShard,
  kRegistration,
  kBinding,
  kBindingMarker,
  kUnloadedDirectory,
  kHead,
  kSegment,
  kSeal,
  kCheckpoint,
  kPack,
  kBlob,
  kCollectorState,
  kIndexObject,
};

enum class DamageKind { kDeletion, kBitFlip, kTruncation, kRollback };

struct Damage {
  std::string Describe() const;
  // Returns true if the object may have had the only copy of records or state of `namespace_name`.
  bool MayLoseRecords(std::string_view namespace_name) const;
  // Returns false if the lost state is that of a shard which does not hold `part_name`. Requires
  // MayLoseRecords for the part's namespace.
  bool MayLoseName(std::string_view part_name) const;

  std::string key;
  StoredKind object_kind{};
  DamageKind kind{};
  Cord original_body;
  std::optional<Cord> damaged_body = {};  // Unset for a deletion.
};

// Remembers every version of every register, and damages one object.
class DamageInjector {
 public:
  DamageInjector(ObjectTable& objects, RandomSource& random) : objects_(objects), random_(random) {}

  void Observe(const AppliedChange& change);

  // Draws a kind of object, an object and a kind of damage. Never draws one of the cases that
  // docs/format.md lists as undetectable.
  Damage InjectDamage();

  // Returns false if a write has replaced the damaged object.
  bool IsStillDamaged(const Damage& damage) const {
    return FindBody(damage.key) == damage.damaged_body;
  }

 private:
  Damage DrawDamage();
  std::optional<Cord> FindBody(const std::string& key) const;
  bool IsUndetectable(const Damage& damage) const;

  ObjectTable& objects_;
  RandomSource& random_;
  std::map<std::string, std::vector<Cord>> register_versions_;
};

}  // namespace deed::sim

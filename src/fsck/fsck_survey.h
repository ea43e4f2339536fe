// Checks the control objects against the evidence that other objects hold (S30).
#pragma once

#include <map>
#include <optional>
#include <set>

#include "deed/status.h"
#include "format/collector.pb.h"
#include "format/ids.h"
#include "runtime/task.h"
#include "zonal/zonal_config.h"

namespace deed {

struct FsckContext;

struct SurveyedLog {
  bool IsRetired() const { return head.state() == pb::Head::RETIRED; }
  bool HasListedContents() const { return last_slot || !checkpoint_numbers.empty(); }

  // From the listing.
  std::set<uint64_t> checkpoint_numbers;
  std::optional<uint64_t> last_slot;
  uint64_t listed_slot_count = 0;         // Of those that are larger than a seal.
  std::optional<uint64_t> seal_position;  // The highest; the cut or a retired head replaces it.

  uint64_t min_end_position = 0;  // Every slot below it has held a segment.
  std::optional<pb::LogCut> cut;
  pb::Member member;  // From its shard or its registration. Otherwise only `log_id` is set.
  pb::Head head;      // The default value if it is unreadable.
  bool is_registered = false;
  bool has_registration = false;  // It may be damaged.

  bool is_registration_damaged = false;
  bool is_head_damaged = false;
  std::vector<uint64_t> damaged_seals;
  bool is_membership_lost = false;
};

struct PoolSurvey {
  // Returns true if a trace could miss references, or a rebuilt index could get a used round.
  bool PreventsRebuild() const;

  // Omits the logs that never held a record or a registration.
  std::map<LogId, SurveyedLog> logs;
  Epoch newest_round = 0;  // Of any head or collector object.

  std::set<LogId> retired_logs;  // As the committed index lists them.
  bool is_cut_known = false;     // The committed index is readable.
  bool is_secret_damaged = false;
  bool is_state_damaged = false;
  std::set<uint32_t> damaged_shard_indexes;
  std::vector<ZonalDamage> zonal_damages;
};

// Fills `context.survey`, and adds a problem for each damaged object. Nodes may run meanwhile.
Task<Status> SurveyPool(FsckContext& context);

}  // namespace deed

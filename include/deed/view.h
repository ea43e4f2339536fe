// Views, which keep one revision of a namespace readable, and restores of earlier states.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "deed/operation_id.h"
#include "deed/options.h"
#include "deed/properties.h"

namespace deed {

inline constexpr std::chrono::milliseconds kDefaultViewLease{60'000};

struct OpenViewRequest {
  std::string namespace_name;
  // The view expires if it is not renewed for this time. At most kMaxViewLeaseMs.
  std::chrono::milliseconds lease = kDefaultViewLease;
  std::chrono::milliseconds timeout = kDefaultTimeout;
};

struct ViewRequest {
  std::string namespace_name;
  std::string view_id;
  std::chrono::milliseconds timeout = kDefaultTimeout;
};

// List its parts with ListOptions::revision, and resolve them with the listed versions. Any node
// can do so, and can renew or release the view.
struct View {
  std::string namespace_name;
  std::string id;
  std::string revision;
  // The view lasts at least this long from the start of the call that opened or renewed it.
  std::chrono::milliseconds lease{};
  // The leader's wall clock; informational.
  uint64_t renewal_time_ms = 0;
  uint64_t opening_time_ms = 0;
  // Those of the namespace at `revision`. Opening or renewing a view sets them.
  std::optional<VersionedProperties> properties = {};
};

// A drop that RestoreRequest::before can undo.
struct RestorableDrop {
  OperationId operation_id;
  std::vector<std::string> prefixes;
  // The leader's wall clock.
  uint64_t time_ms = 0;
  uint64_t expiry_time_ms = 0;
};

struct ViewList {
  std::vector<View> views;            // By `renewal_time_ms`.
  std::vector<RestorableDrop> drops;  // By `time_ms`.
};

// Binds the names that `namespace_name` had in an earlier state to the same content in
// `to_namespace`, which may be the same namespace. It commits up to 1,000 parts per transaction.
// After an error, repeat the request: it continues after the last name that it has processed.
struct RestoreRequest {
  std::string namespace_name;
  std::string to_namespace;
  // Exactly one of these three selects the state.
  std::optional<OperationId> before = {};  // An operation in `namespace_name`.
  std::optional<uint64_t> time_ms = {};    // The state is from up to a second before this time.
  std::string revision = {};
  // Only the names that start with `prefix` and follow `start_after` are restored and compared.
  std::string prefix = {};
  std::string start_after = {};
  // If false, the request fails with kPreconditionFailed if `to_namespace` has a part that the
  // state lacks, or other attributes. If true, such parts stay, and keep their names. It then fails
  // only for a part that such a part may have replaced, as by a merge, unless `restarts`.
  bool keeps_existing = false;
  bool is_dry_run = false;  // Only counts the parts of the state, and ignores `to_namespace`.
  std::chrono::milliseconds timeout = kDefaultTimeout;  // For each page and each transaction.
  // If true, forgets the progress of earlier requests for these names, and so binds the names again
  // that were removed, merged or dropped since those restored them.
  bool restarts = false;
  // For a caller that may send a request twice: any new id. Once a request with this id has
  // committed a transaction, the others only continue the restore, and never restart it.
  std::optional<OperationId> call_id = {};
  std::string principal = {};  // Of its transactions; see Transaction::principal.
};

struct RestoreReport {
  std::string revision;  // Of the state.
  uint64_t part_count = 0;
  uint64_t size_bytes = 0;
  // The parts whose names `to_namespace` already had, or that another request has processed.
  uint64_t skipped_part_count = 0;
  // The replaced parts that neither a drop nor a view retained. Only their bytes are copied.
  uint64_t copied_part_count = 0;
  uint64_t copied_bytes = 0;
  // RestorableDrop::expiry_time_ms if the state is that before such a drop, and otherwise 0.
  uint64_t expiry_time_ms = 0;
  // The time of the state's last change, if the request has `time_ms`, or has selected a logged cut
  // of a split namespace. Otherwise 0.
  uint64_t state_time_ms = 0;
};

}  // namespace deed

// One conditional write, and what is known about its authorship (S1-S4).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "deed/status.h"
#include "format/envelope.h"
#include "format/ids.h"
#include "store/object_store.h"

namespace deed {

// An immutable key, precondition and body. The body contains `id`. Every transmission of an attempt
// is the same request, byte for byte (S4).
struct Attempt {
  // Returns a create-if-absent of a write-once object.
  static Attempt Create(std::string key, ObjectBody body, const AttemptId& id,
                        TrafficClass traffic_class = TrafficClass::kControl) {
    return {.id = id,
            .request = {.key = std::move(key),
                        .body = EncodeObject(std::move(body), id),
                        .traffic_class = traffic_class}};
  }

  AttemptId id;
  PutRequest request;
  // The revision that the attempt writes to a register; 0 for a write-once object.
  uint64_t revision = 0;
  // Set for a write that clients wait for. Returns true if another write carries the same content
  // (S29). That replaces the first hedges; otherwise a fifth of such writes are hedged early.
  std::function<bool()> is_repeated = nullptr;
};

// Proven by the attempt's own success reply, or by its id in the stored object (S1).
struct Committed {
  // Unset if a later revision has replaced this one.
  std::optional<VersionToken> token;
  // The attempt was sent once, and that request was answered. So this process has no copy in
  // transit.
  bool is_only_copy = false;
  // The store's clock in the proving reply. That of a PUT is known only if its request asks for it.
  std::optional<uint64_t> store_time_ms = std::nullopt;
};

// Proven by a read that shows another attempt in this attempt's place (S3).
struct Conflict {};

// Nothing is proven, and the write may still be applied at any time (S2). Resolving the same
// Attempt again continues the proof.
struct Unresolved {
  Status cause;
};

using AttemptOutcome = std::variant<Committed, Conflict, Unresolved>;

// Returns what `object` proves about `attempt`, or nullopt if a later read may prove more. `object`
// is a read of the attempt's key: whole for a register, and at least the trailer otherwise.
Result<std::optional<AttemptOutcome>> ClassifyReadBack(const Attempt& attempt,
                                                       const GetReply& object);

}  // namespace deed

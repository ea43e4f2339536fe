#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "attempt/register.h"
#include "log/log_writer.h"

namespace deed {

// What the writer of a log knows of its head, and the requests that update that knowledge. Each of
// them ends the log if the head is fenced (S7), or if another run of this process has changed it.
class OwnHead {
 public:
  static constexpr Duration kReadTimeout = 3s;

  // Returns false if the request is obsolete, so that it can leave the head.
  using ReleaseHandler = std::function<bool(const pb::NamespaceTerm&)>;

  OwnHead(PoolAccess& pool, LogWriter& writer, Revision<pb::Head> head,
          ReleaseHandler on_release_request);

  // Succeeds if the head is own and open, and returns the store's time in that reply.
  Task<Result<std::optional<uint64_t>>> Read(std::optional<Permit> permit = std::nullopt);
  Task<bool> IsFenceAbsent(std::optional<Permit> permit = std::nullopt);
  // Reads the trailer of an object of the log, with the priority of the log.
  Task<Result<GetReply>> ReadTrailer(std::string key, std::optional<Permit> permit = std::nullopt);

  // Must precede the first Update that writes these values.
  void Propose(uint64_t checkpoint_number, uint64_t floor, Epoch min_epoch);
  // Overwrites the head with the result of `edit`, while it is own and open.
  Task<Result<Revision<pb::Head>>> Update(std::function<void(pb::Head&)> edit, TimePoint deadline);

  // Returns true if only the absence of the fence object shows that the log was never fenced.
  bool MayBeReopened() const;
  // `revision` has replaced no fenced one, and this process has no copy of it in transit, or it is
  // 0. While the head has it, the log has never been fenced (S131).
  void SetVerifiedRevision(uint64_t revision) { verified_revision_ = revision; }

  // Returns false if only another run of this process can have proposed these values.
  bool IsOwn(uint64_t checkpoint_number, Epoch min_epoch) const;
  bool HandleReleaseRequest(const pb::NamespaceTerm& term) { return on_release_request_(term); }
  void EndLog();
  Status GetSealedError() const;

  // Returns the newest head that the writer has seen.
  const pb::Head& value() const { return head_.value; }
  // Returns the greatest values that this process has tried to write to the head.
  const pb::Head& proposed() const { return proposed_; }

 private:
  bool IsOwnAndOpen(const pb::Head& head) const;
  Status Observe(Revision<pb::Head> head);

  PoolAccess& pool_;
  LogWriter& writer_;
  Revision<pb::Head> head_;
  const ReleaseHandler on_release_request_;
  pb::Head proposed_;
  uint64_t verified_revision_ = 0;
};

}  // namespace deed

#include "log/own_head.h"

#include <utility>

#include "attempt/reader.h"
#include "format/keys.h"

namespace deed {
namespace {

// The window bounds these reads, and replaces lost ones. A shorter timeout would only discard the
// replies of a store with a long queue, so that nothing commits.
constexpr Duration kQueuedReadTimeout = 8s;

}  // namespace

OwnHead::OwnHead(PoolAccess& pool, LogWriter& writer, Revision<pb::Head> head,
                 ReleaseHandler on_release_request)
    : pool_(pool),
      writer_(writer),
      head_(std::move(head)),
      on_release_request_(std::move(on_release_request)) {}

Task<Result<std::optional<uint64_t>>> OwnHead::Read(std::optional<Permit> permit) {
  Result<Revision<pb::Head>> head = co_await ReadRegister<pb::Head>(
      pool_, GetHeadKey(writer_.log()),
      {pool_.runtime.GetTime() + kQueuedReadTimeout, Priority::kLog, std::move(permit)});
  if (head.code() == StatusCode::kCorrupt || !pool_.guard->status().ok()) {
    EndLog();
    co_return pool_.guard->Stop(head.status().message());
  }
  DEED_CO_RETURN_IF_ERROR(head.status());
  const std::optional<uint64_t> store_time_ms = head->stored.store_time_ms;
  DEED_CO_RETURN_IF_ERROR(Observe(*std::move(head)));
  co_return store_time_ms;
}

Task<bool> OwnHead::IsFenceAbsent(std::optional<Permit> permit) {
  const Result<GetReply> fence =
      co_await ReadTrailer(GetFenceKey(writer_.log()), std::move(permit));
  if (fence.ok()) {
    EndLog();
  }
  co_return fence.code() == StatusCode::kMissingObject;
}

Task<Result<GetReply>> OwnHead::ReadTrailer(std::string key, std::optional<Permit> permit) {
  GetRequest request{.key = std::move(key), .range = ByteRange{.length = kTrailerBytes}};
  return ReadVerified(
      pool_, std::move(request), [](const GetReply&) { return Status(); },
      {pool_.runtime.GetTime() + kQueuedReadTimeout, Priority::kLog, std::move(permit)});
}

void OwnHead::Propose(uint64_t checkpoint_number, uint64_t floor, Epoch min_epoch) {
  proposed_.set_checkpoint_number(checkpoint_number);
  proposed_.set_floor(floor);
  proposed_.set_min_epoch(min_epoch);
}

Task<Result<Revision<pb::Head>>> OwnHead::Update(std::function<void(pb::Head&)> edit,
                                                 TimePoint deadline) {
  const auto edit_own_head = [&](pb::Head& head) {
    if (!IsOwnAndOpen(head)) {
      return false;
    }
    edit(head);
    return true;
  };
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                           co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(writer_.log()),
                                                             edit_own_head, deadline, head_));
  DEED_CO_RETURN_IF_ERROR(Observe(head));
  co_return head;
}

// S131: on a store that ignores conditions, a delayed write can replace a fenced head. The guard
// notices that of an earlier revision.
bool OwnHead::MayBeReopened() const {
  return head_.stored.contents.revision() != verified_revision_;
}

bool OwnHead::IsOwn(uint64_t checkpoint_number, Epoch min_epoch) const {
  return checkpoint_number <= proposed_.checkpoint_number() && min_epoch <= proposed_.min_epoch();
}

bool OwnHead::IsOwnAndOpen(const pb::Head& head) const {
  return head.state() == pb::Head::OPEN && IsOwn(head.checkpoint_number(), head.min_epoch());
}

void OwnHead::EndLog() {
  if (!writer_.is_ended()) {
    pool_.runtime.Count<"log.seal_found">();
    writer_.End();
  }
}

Status OwnHead::Observe(Revision<pb::Head> head) {
  if (!IsOwnAndOpen(head.value)) {
    EndLog();
    return GetSealedError();
  }
  if (head.stored.contents.revision() > head_.stored.contents.revision()) {
    head_ = std::move(head);
  }
  for (const pb::NamespaceTerm& request : head_.value.release_requests()) {
    on_release_request_(request);
  }
  return {};
}

Status OwnHead::GetSealedError() const {
  return MakeError(StatusCode::kUnavailable, "log {} is sealed", writer_.log().ToString());
}

}  // namespace deed

#include "log/head_monitor.h"

#include <algorithm>
#include <utility>

#include "format/keys.h"

namespace deed {
namespace {

constexpr size_t kMaxReadsInFlight = 8;
// Reads that arrive within this fraction of a round trip share a proof.
constexpr int kReadSpacingDivisor = 4;
constexpr Duration kReadTimeout = 3s;
// A writer counts as busy for this long after it sent a segment.
constexpr Duration kBusyPeriod = 5s;

}  // namespace

HeadMonitor::HeadMonitor(PoolAccess& pool, LogWriter& writer, const LogOptions& options,
                         Revision<pb::Head> head, ReleaseHandler on_release_request)
    : pool_(pool),
      writer_(writer),
      options_(options),
      head_(std::move(head)),
      on_release_request_(std::move(on_release_request)),
      last_read_time_(pool.runtime.GetTime()),
      reads_(pool.runtime),
      poller_(pool.runtime) {
  poller_.Spawn(RunPoller());
}

Task<Status> HeadMonitor::ProveOpen(TimePoint deadline) {
  const uint64_t read_number = sent_read_number_ + 1;
  required_read_number_ = read_number;
  poller_wakeup_.NotifyAll();
  co_await read_done_.WaitUntil(
      [&] { return open_read_number_ >= read_number || writer_.is_ended(); }, deadline);
  if (open_read_number_ >= read_number) {
    co_return Status();
  }
  co_return writer_.is_ended()
      ? GetSealedError()
      : MakeError(StatusCode::kUnavailable, "timeout while reading {}", GetHeadKey(writer_.log()));
}

Task<Status> HeadMonitor::NameCheckpoint(uint64_t checkpoint_number, uint64_t position,
                                         Epoch min_epoch) {
  DEED_CHECK(position <= writer_.effective_position());
  const auto edit = [&](pb::Head& head) {
    // A request is answered by a release record, so it can leave the head once it is handled.
    for (const pb::NamespaceTerm& request : head.release_requests()) {
      on_release_request_(request);
    }
    head.clear_release_requests();
    *head.mutable_erasure() = erasure_report_;
    head.set_checkpoint_number(checkpoint_number);
    head.set_floor(position);
    head.set_min_epoch(min_epoch);
    return head.state() == pb::Head::OPEN;
  };
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                           co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(writer_.log()), edit,
                                                             kNoDeadline, head_));
  co_return Observe(std::move(head));
}

Duration HeadMonitor::GetStallDuration() const {
  return stall_start_time_ ? pool_.runtime.GetTime() - *stall_start_time_ : Duration::zero();
}

Task<> HeadMonitor::RunPoller() {
  while (!writer_.is_ended()) {
    const TimePoint now = pool_.runtime.GetTime();
    const bool is_busy =
        now - writer_.last_send_time() < kBusyPeriod || required_read_number_ > open_read_number_;
    Duration interval =
        is_busy ? options_.busy_head_poll_interval : options_.idle_head_poll_interval;
    if (required_read_number_ > sent_read_number_) {
      interval = std::min(interval, pool_.control_reads.latency.median() / kReadSpacingDivisor);
    }
    if (now < last_read_time_ + interval) {
      co_await poller_wakeup_.Wait(
          std::min(last_read_time_ + interval, now + options_.busy_head_poll_interval));
      continue;
    }
    co_await reads_.Join(kMaxReadsInFlight - 1);
    // The proofs that are requested meanwhile share this read.
    Permit permit = *co_await pool_.controller->reads().Acquire(Priority::kLog, kNoDeadline);
    last_read_time_ = pool_.runtime.GetTime();
    stall_start_time_ = stall_start_time_.value_or(last_read_time_);
    reads_.Spawn(ReadHead(++sent_read_number_, std::move(permit)));
  }
  read_done_.NotifyAll();
}

Task<> HeadMonitor::ReadHead(uint64_t read_number, Permit permit) {
  Result<Revision<pb::Head>> head = co_await ReadRegister<pb::Head>(
      pool_, GetHeadKey(writer_.log()),
      {pool_.runtime.GetTime() + kReadTimeout, Priority::kLog, std::move(permit)});
  if (head.ok() && head->exists() && Observe(*std::move(head)).ok()) {
    stall_start_time_.reset();
    open_read_number_ = std::max(open_read_number_, read_number);
  }
  read_done_.NotifyAll();
}

Status HeadMonitor::Observe(Revision<pb::Head> head) {
  if (head.value.state() != pb::Head::OPEN) {
    if (!writer_.is_ended()) {
      pool_.runtime.Count<"log.seal_found">();
      writer_.End();
    }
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

Status HeadMonitor::GetSealedError() const {
  return MakeError(StatusCode::kUnavailable, "log {} is sealed", writer_.log().ToString());
}

Task<Result<Revision<pb::Head>>> CreateHead(PoolAccess& pool, LogId log, TimePoint deadline) {
  pb::Head value;
  value.set_has_writer(true);
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                           co_await CreateRegister(pool, GetHeadKey(log), value, deadline));
  if (!head.is_own_write) {
    co_return MakeError(StatusCode::kUnavailable, "log {} was sealed before it opened",
                        log.ToString());
  }
  co_return head;
}

Task<Result<Revision<pb::Head>>> RequestRelease(PoolAccess& pool, LogId log,
                                                pb::NamespaceTerm request, TimePoint deadline) {
  const auto edit = [&](pb::Head& head) {
    const bool is_requested =
        std::ranges::any_of(head.release_requests(), [&](const pb::NamespaceTerm& other) {
          return other.namespace_name() == request.namespace_name() &&
                 other.term() == request.term();
        });
    *head.add_release_requests() = request;
    return head.has_writer() && head.state() == pb::Head::OPEN && !is_requested;
  };
  co_return co_await UpdateRegister<pb::Head>(pool, GetHeadKey(log), edit, deadline);
}

}  // namespace deed

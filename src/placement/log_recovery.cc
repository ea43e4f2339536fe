#include "placement/log_recovery.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "base/logging.h"
#include "format/keys.h"
#include "runtime/combinators.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

constexpr Duration kStepTimeout = 30s;
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kRecoveryPollInterval = 100ms;
// The shards of a sealed log are taken over on demand, from one copy of its tail.
constexpr Duration kSealedTailLifetime = 30s;

void EraseReleasedTerms(const LogView& view, std::set<TermKey>& terms) {
  for (const pb::Checkpoint::TermState& term : view.checkpoint->terms()) {
    if (term.is_released()) {
      terms.erase({term.namespace_name(), term.term()});
    }
  }
  for (const SegmentPointer& segment : view.segments) {
    for (const pb::Change& change : segment->changes()) {
      if (change.is_release()) {
        terms.erase({change.namespace_name(), change.term()});
      }
    }
  }
}

}  // namespace

LogRecovery::LogRecovery(const Dependencies& dependencies, LogId log, std::string writer_address)
    : dependencies_(dependencies),
      log_(log),
      writer_address_(std::move(writer_address)),
      tail_(dependencies.tails.Get(log)) {}

Task<> LogRecovery::Run() {
  result_ = co_await Race(runtime_, DetectAndSeal(), WaitForServingWriter());
  if (const auto& view = tail_->view()) {
    EraseReleasedTerms(*view, requested_terms_);  // The writer removes those requests.
  }
  changed_.NotifyAll();
}

Task<> LogRecovery::WaitForChange(uint64_t end_position) {
  co_await changed_.WaitUntil(
      [&] { return result_ || tail_->view()->end_position != end_position; });
}

Task<> LogRecovery::WaitForInterruption() {
  co_await changed_.WaitUntil(
      [&] { return result_ && (tail_->view() == nullptr || !tail_->view()->is_sealed); });
}

Task<Status> LogRecovery::WaitForServingWriter() {
  PeerRequest request;
  request.message.set_probe_log_id(log_.value);
  while (true) {
    if (!is_abandoned_ && writer_address_ != dependencies_.identity.peer_address) {
      const Result<pb::Reply> reply = co_await dependencies_.peers.Call(
          writer_address_, request, runtime_.GetTime() + kStepTimeout);
      if (!is_abandoned_ && !IsWriterStalled() && reply.ok() && reply->code() == pb::Reply::OK) {
        co_return Status();
      }
    }
    co_await Sleep(runtime_, kProbeInterval);
  }
}

// The last reply of the writer may be newer than the gossip. The query starts with the detection,
// so its handshakes and its wait for unreachable servers overlap the load.
LogTail::SealCheck LogRecovery::AskLivePeers() {
  WitnessQuery::AddressSet addresses;
  for (const pb::MemberRecord* peer : dependencies_.members.ListLivePeers()) {
    addresses.insert(peer->address());
  }
  addresses.erase(writer_address_);
  return dependencies_.witnesses.StartQuery(log_, std::move(addresses),
                                            dependencies_.peers.AppearsExited(writer_address_));
}

Task<Status> LogRecovery::DetectAndSeal() {
  const LogTail::SealCheck query = AskLivePeers();
  const LogTail::SealCheck check = dependencies_.conditions.StartSealCheck();
  for (bool is_due = false; !is_due && !is_abandoned_;) {
    if (terms_.empty()) {
      co_return Status();
    }
    const TimePoint deadline = runtime_.GetTime() + kStepTimeout;
    if (tail_->view() != nullptr && tail_->view()->head.state() != pb::Head::OPEN) {
      break;
    }
    DEED_CO_ASSIGN_OR_RETURN(is_due, co_await (IsWriterStalled() ? ObserveStalledWriter(deadline)
                                                                 : ObserveSilentWriter(deadline)));
    if (is_due) {
      runtime_.Count<"node.leaders_fenced">();
      GetLogger().warn("sealing log {} of the node at {} to take over its namespaces",
                       log_.ToString(), writer_address_);
    }
  }
  // A late answer of the writer must not interrupt the takeovers from a fenced log.
  is_abandoned_ = true;
  co_return (co_await tail_->Seal(runtime_.GetTime() + kStepTimeout, check, query)).status();
}

// The write shows that the writer could have reached the store.
Task<Result<bool>> LogRecovery::ObserveStalledWriter(TimePoint deadline) {
  if (!detector_) {
    detector_.emplace(FailureDetector::Timeouts{.answer = dependencies_.tuning.release_timeout});
  }
  co_await Sleep(runtime_, dependencies_.tuning.release_timeout / 8);
  const TimePoint start_time = runtime_.GetTime();
  DEED_CO_RETURN_IF_ERROR(co_await dependencies_.store_check.Write(deadline));
  // Without two zonal buckets, no seal succeeds, and a fence would only delay the writer's return.
  if (ZonalStore* const zonal = GetZonalStore(pool_)) {
    // This node may not have read the description of the set yet.
    DEED_CO_ASSIGN_OR_RETURN(const BucketSet* const set, co_await zonal->FindSet(log_, deadline));
    if (set != nullptr && !co_await zonal->HasQuorum(GetZonalSetNumber(log_), deadline)) {
      detector_.reset();
      co_return false;
    }
  }
  co_return detector_->Observe({.start_time = start_time,
                                .end_time = runtime_.GetTime(),
                                .median_write_latency = pool_.control_writes.latency.median(),
                                .is_reachable = true});
}

Task<Result<bool>> LogRecovery::ObserveSilentWriter(TimePoint deadline) {
  const PlacementTuning& tuning = dependencies_.tuning;
  // A process that has exited releases nothing, so the fence runs beside the load.
  if (dependencies_.peers.AppearsExited(writer_address_)) {
    runtime_.Count<"node.release_requests_skipped">();
    co_return true;
  }
  // Further requests wait for a sign of life. Otherwise they would contend with the fence.
  if (!detector_ || ((requested_terms_.empty() || detector_->advance_count() > 0) &&
                     !std::ranges::includes(requested_terms_, terms_))) {
    DEED_CO_RETURN_IF_ERROR(co_await RequestReleases(deadline));
    detector_.emplace(FailureDetector::Timeouts{tuning.seal_grace, tuning.release_timeout});
    detector_->Restart(runtime_.GetTime());
  }
  const TimePoint start_time = runtime_.GetTime();
  DEED_CO_ASSIGN_OR_RETURN(const auto view, co_await tail_->PollView(deadline));
  changed_.NotifyAll();
  const TimePoint now = runtime_.GetTime();
  const Duration latency = pool_.control_writes.latency.median();
  if (view->head.state() != pb::Head::OPEN) {
    co_return false;
  }
  // A log does not stand still while segments arrive behind a slow one.
  if (detector_->Observe(
          {start_time, now, latency, view->end_position + view->later_object_count})) {
    EraseReleasedTerms(*view, terms_);  // Their takeovers may still be loading.
    co_return !terms_.empty();
  }
  // A writer may remove the request for a term that it has not adopted yet, such as after a late
  // binding. The repetition restarts no timeout, since it may never adopt that term.
  if (detector_->advance_count() > 0 && HasLostRequest(*view)) {
    runtime_.Count<"node.release_requests_repeated">();
    DEED_CO_RETURN_IF_ERROR(co_await RequestReleases(deadline));
  }
  // An observation that starts just before the seal time would only delay the next.
  const TimePoint seal_time = detector_->GetSealTime(latency);
  co_await SleepUntil(seal_time < now + 2 * kRecoveryPollInterval ? seal_time
                                                                  : now + kRecoveryPollInterval);
  co_return false;
}

bool LogRecovery::HasLostRequest(const LogView& view) const {
  if (!std::ranges::includes(requested_terms_, terms_)) {
    return false;  // The next observation writes all requests.
  }
  std::set<TermKey> terms = terms_;
  for (const pb::NamespaceTerm& request : view.head.release_requests()) {
    terms.erase({request.namespace_name(), request.term()});
  }
  if (!terms.empty()) {
    EraseReleasedTerms(view, terms);
  }
  return !terms.empty();
}

Task<Status> LogRecovery::RequestReleases(TimePoint deadline) {
  const auto add_requests = [&](pb::Head& head) {
    if (IsWriterStalled()) {
      return false;
    }
    requested_terms_.insert(terms_.begin(), terms_.end());
    std::set<TermKey> terms = terms_;
    for (const pb::NamespaceTerm& request : head.release_requests()) {
      terms.erase({request.namespace_name(), request.term()});
    }
    for (const auto& [namespace_name, term] : terms) {
      pb::NamespaceTerm& request = *head.add_release_requests();
      request.set_namespace_name(namespace_name);
      request.set_term(term);
      request.set_successor_address(dependencies_.identity.peer_address);
    }
    return head.has_writer() && head.state() == pb::Head::OPEN && !terms.empty();
  };
  co_return (co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(log_), add_requests, deadline))
      .status();
}

Task<> LogRecovery::WithdrawRequests() {
  if (requested_terms_.empty() || is_abandoned_) {
    co_return;
  }
  const auto withdraw = [&](pb::Head& head) {
    auto& requests = *head.mutable_release_requests();
    const auto end = std::remove_if(requests.begin(), requests.end(), [&](const auto& request) {
      return request.successor_address() == dependencies_.identity.peer_address;
    });
    const bool has_requests = end != requests.end();
    requests.erase(end, requests.end());
    return has_requests && head.state() == pb::Head::OPEN;
  };
  runtime_.Count<"node.release_requests_withdrawn">();
  std::ignore = co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(log_), withdraw,
                                                  runtime_.GetTime() + kStepTimeout);
}

std::shared_ptr<LogRecovery> LogRecoveries::Join(LogId log, const std::string& writer_address) {
  std::shared_ptr<LogRecovery>& recovery = recoveries_[log];
  if (recovery == nullptr) {
    recovery = std::make_shared<LogRecovery>(dependencies_, log, writer_address);
    tasks_.Spawn(Run(log, recovery));
  }
  return recovery;
}

Task<> LogRecoveries::Run(LogId log, std::shared_ptr<LogRecovery> recovery) {
  co_await recovery->Run();
  co_await recovery->WithdrawRequests();
  if (const auto& view = recovery->tail()->view(); view != nullptr && view->is_sealed) {
    co_await Sleep(dependencies_.pool.runtime, kSealedTailLifetime);
  }
  recoveries_.erase(log);
}

}  // namespace deed

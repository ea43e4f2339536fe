#include "repair/leader_rewrite.h"

#include <vector>

#include "attempt/register.h"
#include "base/names.h"
#include "format/keys.h"
#include "log/checkpoint.h"

namespace deed {
namespace {

constexpr Duration kRewritePollInterval = 250ms;

// Returns true once the head names a checkpoint that needs no earlier one, or is no longer open.
Task<Result<bool>> RequestRewrite(RepairContext& context, LogId log) {
  const TimePoint deadline = context.GetDeadline();
  uint64_t min_number = 0;
  const auto request = [&](pb::Head& head) {
    min_number = head.checkpoint_number() + 1;
    head.set_min_checkpoint_number(min_number);
    return head.state() == pb::Head::OPEN;
  };
  DEED_CO_ASSIGN_OR_RETURN(
      Revision<pb::Head> head,
      co_await UpdateRegister<pb::Head>(context.pool, GetHeadKey(log), request, deadline));
  while (head.value.state() == pb::Head::OPEN) {
    if (head.value.checkpoint_number() >= min_number) {
      const Result<pb::Checkpoint> checkpoint = co_await ReadCheckpoint(
          context.pool, log, head.value.checkpoint_number(), context.GetDeadline());
      if (checkpoint.ok() && GetOldestRetainedNumber(*checkpoint) >= min_number) {
        break;
      }
    }
    if (context.pool.runtime.GetTime() >= deadline) {
      co_return false;
    }
    co_await Sleep(context.pool.runtime, kRewritePollInterval);
    DEED_CO_ASSIGN_OR_RETURN(head, co_await ReadRegister<pb::Head>(context.pool, GetHeadKey(log),
                                                                   context.GetDeadline()));
  }
  co_await Sleep(context.pool.runtime,
                 kRewritePollInterval);  // The writer now prunes its bindings.
  co_return true;
}

}  // namespace

Task<Result<std::set<LogId>>> RequestRewrites(RepairContext& context, const std::set<LogId>& logs) {
  std::vector<LogId> open_logs;
  for (const auto& [id, log] : context.fsck.survey.logs) {
    if (logs.contains(id) && log.head.has_writer() && log.head.state() == pb::Head::OPEN) {
      open_logs.push_back(id);
    }
  }
  std::set<LogId> silent_logs;
  const auto wait_for_rewrite = [&](LogId log) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_responded, co_await RequestRewrite(context, log));
    if (!has_responded) {
      silent_logs.insert(log);
    }
    co_return Status();
  };
  const auto request = [&](size_t index) {
    const LogId log = open_logs[index];
    return context.RunAction(
        GetHeadKey(log),
        fmt::format("ask server {} to write a full checkpoint from its memory",
                    QuoteText(context.fsck.survey.logs.at(log).member.server_id())),
        wait_for_rewrite(log));
  };
  if (!open_logs.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await context.fsck.RunPhase("waiting for leaders", open_logs.size(),
                                                           open_logs.size(), request));
  }
  co_return silent_logs;
}

}  // namespace deed

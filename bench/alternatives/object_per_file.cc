#include "bench/alternatives/object_per_file.h"

#include <algorithm>
#include <utility>

#include "attempt/resolver.h"
#include "base/errors.h"
#include "catalog/manifest.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed::alternatives {
namespace {

constexpr Duration kNaiveRequestTimeout = 2s;

Task<AttemptOutcome> WriteNaively(PoolAccess& pool, Attempt attempt, TimePoint deadline) {
  Backoff backoff(pool.runtime, 25ms);
  while (true) {
    const Result<VersionToken> reply = co_await TransmitAttempt(
        pool, attempt, std::min(deadline, pool.runtime.GetTime() + kNaiveRequestTimeout));
    if (reply.ok()) {
      co_return Committed{};
    }
    if (reply.code() == StatusCode::kPreconditionFailed) {
      co_return Conflict{};
    }
    if (!co_await backoff.Wait(deadline)) {
      co_return Unresolved{reply.status()};
    }
  }
}

Task<AttemptOutcome> Write(PoolAccess& pool, RetryMode mode, std::string key, ObjectBody body,
                           TrafficClass traffic_class, TimePoint deadline) {
  Attempt attempt =
      Attempt::Create(std::move(key), std::move(body), pool.CreateAttemptId(), traffic_class);
  return mode == RetryMode::kProven ? ResolveAttempt(pool, std::move(attempt), deadline)
                                    : WriteNaively(pool, std::move(attempt), deadline);
}

}  // namespace

Task<AttemptOutcome> PublishPart(PoolAccess& pool, RetryMode mode, std::string name,
                                 std::vector<std::string> files, TimePoint deadline) {
  pb::FileList list;
  const auto write_file = [&](size_t index) -> Task<Status> {
    const Sha256Digest hash = ComputeSha256(files[index]);
    pb::File& file = *list.add_files();
    file.set_path(fmt::format("column_{}.bin", index));
    file.add_extents()->set_hash(std::string(ViewBytes(hash)));
    file.mutable_extents(0)->set_size(files[index].size());
    // A conflict shows that the content exists, which is as good as writing it.
    const AttemptOutcome outcome = co_await Write(
        pool, mode, ObjectId::ForBlob(hash, 0).ToKey(),
        {ObjectKind::kBlob, "", Cord(std::move(files[index]))}, TrafficClass::kBulk, deadline);
    const auto* unresolved = std::get_if<Unresolved>(&outcome);
    co_return unresolved == nullptr ? Status() : unresolved->cause;
  };
  if (Status status = co_await RunInParallel(pool.runtime, files.size(), files.size(), write_file);
      !status.ok()) {
    co_return Unresolved{std::move(status)};
  }
  const Result<pb::Content> manifest = BuildContent(std::move(list), {pb::Span()});
  co_return co_await Write(pool, mode, "names/" + name,
                           {ObjectKind::kProbe, manifest->SerializeAsString()},
                           TrafficClass::kControl, deadline);
}

}  // namespace deed::alternatives

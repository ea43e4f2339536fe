# Lost segments were taken for the end of their log

**Found by** a model-run review of the manual of 0.3.0, which stated these limits.

**Symptom.** If the store lost more than 15 consecutive segments, a load ended the log at the gap, and a takeover sealed it there.
Acknowledged parts were `not_found`, although later segments proved the loss.

**Cause.** A walk inspected only the slots that it had read ahead. A follower, which reads two ahead, missed even a gap of three.

**Fix.** `LogTail` lists the slots beyond its position beside each walk. It
reads the last four, whose durable positions show the loss. Listing only before a seal, as first proposed, would have left the
wrong answers of loads that seal nothing. The first fix listed only for the first view and the first fenced one, and
[a follower](follower_misses_short_gap.md) still missed a gap. Probing at doubling distances was rejected, because one segment may follow any gap.

At first, a load continued without the listing after 2 s, and ignored failed reads after the end. So a takeover during such a fault still sealed over
a gap. A refresh now waits for that evidence, or fails with `unavailable`. Only a corrupt object after the end is still ignored.
Zonal buckets cannot start a listing at a key, so their logs have [other evidence](zonal_log_ends_at_long_gap.md).

**Cost.** One LIST for each refresh of a log's tail, beside two round trips that the walk needs anyway. An outage of LIST alone stops
all takeovers, moves and loads from logs. Leaders keep serving.

**Tests.** `LongRunOfLostSegmentsIsReportedAndNotSealedOver`, `FollowerReportsALongRunOfLostSegmentsOnceTheLogIsFenced` and
`GapIsNotSealedOverWhileItsEvidenceIsUnreadable` in `tests/log/log_test.cc`.

## What has no complete fix

Let a writer acknowledge an operation and crash, and let the store then lose every object that was written since the operation
arrived. The store now holds exactly what it would hold had the writer crashed earlier. In that other run, the promises require a
successor to serve the namespace. It sees the same replies in both runs, so it serves in both. A consistent rollback of the whole
pool, and the loss of an object with all of its evidence, are the same case. Only state outside the store could tell the runs
apart, and nodes have no disk.

The loss of exactly one last segment is not of that kind. A second object for each segment, written beside it, would show it. That
doubles the log's PUTs and makes each publish wait for the slower of two. It restores no byte, and fails when a loss takes
both objects, as a lifecycle rule or a rollback does. So it is not built. The case needs a crash too: a running writer checks its
recent segments, and a checkpoint follows every collector round.

`LogTest.KnownBugLostLastSegmentIsTakenForTheEnd` in `tests/log/log_test.cc` is expected to fail.

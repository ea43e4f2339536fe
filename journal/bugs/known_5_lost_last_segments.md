# Lost segments were taken for the end of their log

**Open.** **Found by** a model-run review of the manual of 0.3.0, which stated these limits.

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

## Witnesses and the empty segment

That argument overlooked the memory of the other nodes. They now keep each log's acknowledged position (S97), and an idle log gives its last record a
successor (S98). A busy log costs no further request, and an isolated commit costs one more PUT, which it does not wait for.

| Question | Decision |
|---|---|
| How does gossip carry a position? | Beside each version in the digest. In the member's record, each change would be news, and gossip would never slow down. |
| How does the successor learn the last reply? | The caller puts it into its request to replace the leader. Gossip takes seconds. |
| How does a repair in another process find the loss? | The witness stores the position in the head, but only after a load has ended below it. |
| Which replies count? | Not a ping, and not `UNVERIFIED`. A node of a copied pool calls the original, whose log has the same id and more segments. |
| Which position does a load need? | The one heard before its walk. A later one gives a false `corrupt`: `MUTANT_LATER_POSITION_COUNTS` in `model/lost_end.pml`. |
| When is the empty segment due? | 1 s after the last record became durable. Counting from its send, as at first, added a write after each slow one. |

The first version wrote the empty segment into a pool that had just been restored under its node, which was then `corrupt` after the restart
(`tests/e2e/test_pool_identity.py`). The writer now reads its last segment first.

A witness that arrives after the collector has folded the seal found another bug. The repair then retires the log at a later slot than the cut has, and every
round failed with "the head does not match the seal". The collector now accepts such a head.

The empty segment also changed the random stream of `ReadAheadDoesNotOutgrowASlowLink`, which then timed out at 60 KB/s. A walk had kept 16 reads in flight however
slow they were, and now keeps 8.

What remains is the first case above: the store loses the empty segment too, or the writer crashes before it, and neither the nodes that load the log nor the one that retires it
have heard of the records. A witness that arrives after the takeover only gets the loss reported; the successor has answered without those records meanwhile.

Every sealer now waits for the witnesses (S134). A successor that had heard from the writer used to ask them without waiting, and a collector did not ask, so a slower witness came too late. The successor's query starts with the
detection of the failure, and so usually ends before the fence. `SlowWitnessTest` covers it.
That test passed only while the slow witness was not the first choice for a successor. The search for one pings it, and after 150 ms without an answer, the query failed at once. A live witness now always gets 300 ms.

That does not end the loss, by the argument above: it helps only if a witness is alive, has heard the position, and [is asked](sealer_omits_sole_witness.md). `LogTest.KnownBugLostLastSegmentIsTakenForTheEnd` and the script
`lost_last_segments_go_unreported` have no witness. A second object for each segment helps only if the loss spares it, and was not built.

The script shows a case without any fix. Its only node is killed, so no memory remains, and the store loses every object that was written from the lost commits on. Any further object of those commits would be among them.

A read-only node is in the same position, by its contract: it has no route to any node, and no peer secret, which would let it write. So the store is its only input, and that holds what a crash before the lost commits would have left.
A witness could tell it only through the store, after it has noticed the writer's death, and the reader may come first. The first load by a witness stores the position in the head (S97), as does the collector before it seals a dead log.
From then on, read-only nodes get `corrupt` too.

**Tests.** `LostEndTest` in `tests/repair/lost_end_test.cc`, and `sim/damage/lost_end_scenario.cc`. Of its first ten seeds, 8, 8 and 1 caught the mutants `witness_ignored`,
`witnessed_position_not_stored` and `idle_log_writes_nothing`. Of 40 ordinary seeds, 8 caught `unproven_position_sent`.
`LogTest.KnownBugLostLastSegmentIsTakenForTheEnd` shows the remaining case, and is expected to fail.

**Cost elsewhere.** The rename p99 of `AThousandRenamesPerSecondMoveNoTable` was 501, 505, 493 and 493 ms in seeds 1 to 4, and 496, 495, 493 and 494 ms without the empty segment.

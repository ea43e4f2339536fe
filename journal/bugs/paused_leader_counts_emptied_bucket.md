# A paused leader counted a zonal bucket that had returned empty

**Found by** the model-run tester `stores`.

**Symptom.** A leader's machine was paused during a write, together with its monotonic clock. A successor sealed the slot in buckets A and B, and A then returned empty.
The leader resumed, wrote its segment to A and C, and acknowledged a name that its successor had committed.

**Cause.** The check of a bucket was sent beside the request, and counted for 1 s by the process's own clock (S51). The model had that limit as an abstraction, and the
simulator's pauses let the clock advance.

**Fix.** `ZonalBucket::RunWithIdentityCheck` sends the check after the reply, for writers, sealers and readers. The checks of the mirrors (S52) had the same limit, and now
follow both proofs of a segment. Reading each bucket's mirror after its own write is not enough: one bucket may be written and checked before a deletion, and the other after it.
Comparing `Date` headers was rejected, since that is still a limit on the age.

Half of the simulator's pauses now stop the monotonic clock (`SimRuntime::PauseMachine`), and a bucket may return empty after 10 ms instead of 2 s. Such a process restarts 3 s later.
At first its clock caught up instead, which no real one does. The store's offset (S83), learned during the lag, then put timestamps into the future, and three of 1,500 seeds reported an early expiry.

**Cost.** This includes the [read of the head](paused_leader_commits_to_abandoned_buckets.md), which takes longer than the checks. The figures are from `deed-load-sim SCENARIO`, seed 1.

| Scenario | Publish p50 / p99 in ms, before | After | Per million parts, before | After |
|---|---|---|---|---|
| `zonal` | 19 / 34 | 52 / 84 | $1.37 | $1.50 |
| `zonal_brownout` | 27 / 47 | 91 / 140 | $1.43 | $1.54 |
| `zonal_outage` | 21 / 39 | 57 / 91 | $0.96 | $1.17 |
| `zonal_loss` | 21 / 38 | 56 / 89 | $0.96 | $1.08 |

A segment needs nine zonal GETs instead of three. The simulated CPU time per part in `zonal` rose from 1.8 to 2.2 ms.

**Tests.** `PausedMachineTest` and `DoesNotCombineCopiesFromBeforeAndAfterADeletion` in `tests/node/zonal_test.cc`. The mutants are `identity_check_precedes_request` and
`old_mirror_check_counts`, also in `model/zonal_slot.pml`.

**A further cost.** In seeds 1 to 6 of `limited_links_paused_shard_leader_with_aligned_ids`, the worst p99 rose from 1,044-1,357 ms to 1,128-1,673 ms, and `other_shard_p99_ratio` went from 1.03-1.15 to 0.99-1.30.
Those runs compare all fixes of 0.6.0 together, so the additional read is only the probable cause. Both latency marks are now `missed`. The recovery takes at most 2 s, within its mark.

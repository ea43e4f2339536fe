# A replaced leader reopened its log on a store that drops conditions

**Found by** the model-run fixer `zonal`, with `model/unsafe_store.pml`.

**Symptom.** The leader's delayed write of its head replaced the fenced head. Its next segment replaced the seal and was acknowledged, so two publishes of one name were committed.

**Cause.** The only fence was a state of an object that the leader overwrites too.

**Fix.** A sealer also creates `fences/<log>`, which nobody else writes (S131). The leader reads it after each checkpoint. It also reads it before it answers, unless the head has a revision that cannot have replaced a fence:
one that it sent exactly once, with a success reply and a later read that found no fence object. An earlier revision stops the process (S27).

| Variant | `healthy`: publish p50 / p99, and requests per million parts | Verdict |
|---|---|---|
| No fence object | 103 / 171 ms, $1.01 | |
| A read in each round that confirms a segment | 111 / 177 ms, $1.16 | It missed a target in 8 load scenarios without zonal logs. |
| One read for each segment | 108 / 176 ms, $1.10 | It missed one in 5 of those. `one_table_killed_during_split` took 5.25 to 6.25 s in three seeds, instead of 4.25 to 5.75 s. |
| **A read only while the head may be a delayed write** | 104 / 175 ms, $1.04 | |

**Cost.** One more PUT for each seal, beside that of the head, and one object that is never deleted. One GET for each checkpoint. One GET for each segment from a release request, a retransmitted head or the start of a log until the next checkpoint.
In seeds 1 to 4, the publish p99 of `brownout` is 317 to 352 ms instead of 316 to 340, and that of `throttled_bucket_settled` 491 to 660 ms instead of 435 to 539. Both targets are now marked as missed.
So is its `settled_read_limit_ratio <= 1.1`, a mark of request cost: seeds 1 to 4 have 1.11, 1.05, 1.11 and 1.08, against 1.06, 1.05, 1.07 and 1.11 before. That difference may be chance.

A takeover first waited for the object before its walk. With a slow PUT, `PeersCommitWithinTwoSecondsOfAPause` then took 2.03 s in one seed. The walk now needs only the fenced head, and a late object costs one more read of the head beside it.

**Limit.** A proxy may answer a write of the head, and deliver a second copy of it after the takeover. The leader then sees the revision that it has verified. The two rejected variants close this case, but miss recovery targets.

**Tests.** `ReopenedHeadTest` in `tests/log/log_test.cc`, `MUTANT_WRITER_IGNORES_FENCE_OBJECT` in the model, and the script. On a loaded machine, the script passed in a third of its runs without the fix, because the read-back of
the slow segment found the seal first. Its proxy now delays that read, and it failed in 18 of 18 runs.

# A restored process is unsafe if its zonal log falls back to the standard bucket

**Open** with `zonal-fallback`. **Found by** the Spin model of zonal slots, before 0.3.0. The default is safe since 0.5.0.

**Symptom.** A server's memory is restored from a snapshot. Its earlier run has acknowledged a segment in two zonal buckets, which
the restored run cannot reach. After 2 s it writes another segment for that slot to the standard bucket, and acknowledges that too.
One of them is lost. The reverse order has the same effect.

**Cause.** The log has two quorums that do not intersect: two zonal buckets, and the standard bucket. That is safe for one writer,
which sends the same segment to both, and for a sealer, which asks both. Two runs of one writer have neither protection.

## Attempts

| Attempt | Result |
|---|---|
| The fallback also needs the third bucket, with its own copy and mirror, and an own head | Fails in the model, even as one atomic step: `REACH_RESTORE_WITH_GUARDED_FALLBACK_FAILS`. The earlier run's write to the third bucket may be lost. |
| The writer announces the fallback in its head, or seals its log and opens a standard one | By argument: the announcement stops a later run, and says nothing about an earlier one. A seal needs two zonal buckets. |
| No fallback after a jump of the store's `Date` | By argument: it has a resolution of one second, and an idle writer reads it every 2.5 s. So it misses a quick restore and a clone, and ends the fallback after every pause. |
| No fallback | Safe: `SCENARIO_RESTORE` passes. But publishes then stop while two buckets are unreachable, which the manual rules out. |

No protocol keeps both promises. A publish is answered once two zonal buckets hold it, so the earlier run may leave no trace
elsewhere. A leader that cannot reach those two must still publish. It sees the same replies whether or not it was restored.

Versions 0.3 and 0.4 kept the fallback, and their manual forbade restoring such servers. That put availability above a commit.

**Fix.** The fallback is off unless `zonal-fallback` is set (S96). [zonal-logs.md](../zonal-logs.md#a-safe-default-for-restored-processes) compares the designs.

## Intersecting quorums, built and reverted

For 0.6.0, a writer with the setting needed all three buckets, or one and then the standard bucket, and marked its segments so that readers needed three copies too. That passed the model with a restore,
and the simulator. Publishes took 38 / 60 ms instead of 34 / 61, and 137 / 281 with one bucket down. The commit "Make the zonal fallback safe for a restored process" has the code.

It [broke read-only nodes](zonal_fallback_fails_read_only_reader.md) whenever one bucket was slow or down, which is a far more common fault than a restore, so it was reverted.

**Tests.** `WaitsForTheBucketsThatHoldTheSegmentOfItsFirstLife` and `LeaderWaitsWhileTwoBucketsAreDownAndKeepsItsLog` in `tests/node/zonal_test.cc`.
`sim/zonal_slot_scenario.cc` uses the default, and each of five seeds caught the mutant.

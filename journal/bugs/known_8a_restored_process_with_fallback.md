# A restored process is unsafe if its zonal log falls back to the standard bucket

**Found by** the Spin model of zonal slots, before 0.3.0. Version 0.5.0 turned the fallback off by default, and 0.6.0 made it safe.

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

**Fix.** The fallback is off unless `zonal-fallback` is set (S96). With it, the writer gives up the answer after two buckets: it needs all three, or one and then the standard bucket.
Its segments have the kind 52, for which readers and sealers need three copies too, and otherwise let the standard bucket decide. Stored segments of format 4 keep the old rule.
`SCENARIO_UNANIMOUS` of `model/zonal_slot.pml` passes with a restore, the loss of a bucket and the collector.

The first version counted a copy only with the position in its mirror, and stalled while all mirrors rejected writes (`GapIsReportedAlthoughTheMirrorsRejectedWrites`).

**Cost.** Only with that setting. These are publish p50 / p99 in ms, from `deed-load-sim SCENARIO`, seed 1.

| Scenario | Without the setting | With it |
|---|---|---|
| `zonal` | 34 / 61 | 38 / 60 |
| `zonal_outage` | 36 / 60 | 137 / 281 |

`double_zonal_outage` has 85 / 295, against 36 / 1,974 before, since the fallback now starts after 200 ms instead of 2 s. Such a leader no longer serves while all three buckets are down.
While one is down, a load stores the segments that only the other two hold in the standard bucket.

**Tests.** `RestoredFallbackWriterTest` and `WaitsForTheBucketsThatHoldTheSegmentOfItsFirstLife` in `tests/node/zonal_test.cc`. `sim/zonal_slot_scenario.cc` runs both kinds of writer, for the mutants of S96.

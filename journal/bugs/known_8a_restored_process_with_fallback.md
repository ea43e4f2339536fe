# A restored process was unsafe if its zonal log fell back to the standard bucket

**Found by** the Spin model of zonal slots, before 0.3.0. The default is safe since 0.5.0, and `zonal-fallback` since 0.6.0.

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

**Fix of the default.** The fallback is off unless `zonal-fallback` is set (S96). [zonal-logs.md](../zonal-logs.md#a-safe-default-for-restored-processes) compares the designs.

## Fix of the setting: intersecting quorums

A writer with the setting needs all three buckets, or one and then the standard bucket. It marks its segments, so that readers need three copies too. `SCENARIO_UNANIMOUS` in `model/zonal_slot.pml` passes with a restore.

The first version wrote the standard copy only after a bucket had failed. It [broke read-only nodes](zonal_fallback_fails_read_only_reader.md) whenever one bucket was slow or down, and was reverted.
Now the writer stores that copy for every segment, beside the zonal ones and without waiting for it. So a reader that lacks a bucket needs no write of its own.

| Detail | Reason |
|---|---|
| The copy follows the first zonal one | Otherwise it could contradict three copies of the other run: `MUTANT_UNANIMOUS_FALLBACK_WITHOUT_COPY`. |
| A checkpoint waits for the copies | A later one would recreate a collected or erased segment. |
| At most 32 copies of proven segments are in flight | A standard bucket that only fails writes would otherwise fill the memory. |
| A reader whose write is denied retries | The copy may still be on its way, or the third bucket may only be slow. |

**Cost.** [The manual](../../docs/zonal-logs.md#failures) has the figures: 61% more for requests, 7 ms more at the median, and the latency of both stores while one bucket is down. Writes stop if all three are down.
If the writer crashes before a standard copy while a bucket is down, a read-only node gets `unavailable` until the log is sealed. It cannot answer, since the other run may still win that slot.

**Tests.** `RestoredFallbackWriterTest` and `WaitsForTheBucketsThatHoldTheSegmentOfItsFirstLife` in `tests/node/zonal_test.cc`, and `sim/zonal_slot_scenario.cc`, which restores writers with and without the setting.

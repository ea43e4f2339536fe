# A zonal bucket that lost single objects could lose a segment

**Found by** a model-run review of the manual, which stated this limit and that of two lost buckets.

**Symptom.** A segment was acknowledged from buckets A and B, and its write to C failed. A then lost that copy but kept its identity, as while it is emptied object by object. A reader found the slot empty, and the part was `not_found`.
If two buckets were lost, a segment that only they held had no copy anywhere.

**Cause.** The default quorum was two of three buckets. A reader that hears from A and C then gets the same replies as if the segment had never been written and B were down. It must answer, since one failed bucket stops nothing.
So no fix exists with that quorum. `REACH_DELETED_COPY_LOSES_SEGMENT` in `model/zonal_slot.pml` shows the loss.

**Fix.** [`zonal-fallback`](known_8a_restored_process_with_fallback.md) is the default. A segment is acknowledged once all three buckets hold it, or one and the standard bucket. Readers already accepted any two of three copies, and
the repair already copied the third bucket. After two lost buckets, it still lists a possible loss, because the store does not show which setting a writer had at the end of its log.

**Cost.** [The manual](../../docs/performance.md#simulated-latency) has the figures: about 60% more for requests, and while one bucket is down, a publish is slower than with standard logs. Three load scenarios now miss their latency targets.

**Limits.** `zonal-fallback = false` keeps the earlier quorum and its losses. Its only effect is to acknowledge two copies, and no reader can recover a segment once both are lost. A writer that waits for a third copy is the default, so the only fix is to remove the setting.
With the default, a segment is still lost if its writer dies before the standard copy is stored, and two buckets that keep serving both lose that object.
That is the case of [lost last segments](known_5_lost_last_segments.md), and a witness reports it.

**Tests.** The script, and `DefaultLogSurvivesABucketThatLosesItsSegmentsAndKeepsServing` and `DefaultLogLosesNoCommit` in `tests/node/zonal_test.cc`. The simulator's `LoseZonalQuorum` permits no loss with the default.
`KnownBugSegmentIsLostIfOneOfItsTwoCopiesIsDeleted` shows the other setting, and is expected to fail.

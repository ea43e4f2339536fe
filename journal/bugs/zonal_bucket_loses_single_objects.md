# A zonal bucket that loses single objects can lose a segment

**Open.** **Found by** a model-run review of the manual, which states this limit and that of two lost buckets.

**Symptom.** A segment is acknowledged from buckets A and B, and its write to C fails. A then loses that copy but keeps its identity, as while it is emptied object by object. A reader finds the slot empty.

**Why no fix exists with these quorums.** A reader that hears from A and C gets the same replies as if the segment had never been written and B were down. It must then answer, since one failed bucket stops
nothing. A third copy before each answer survives this, and the loss of two buckets. `zonal-fallback` has that quorum. It is not the default, since [it](known_8a_restored_process_with_fallback.md) more than doubles the latency while one zone
is down, and the loss remains if the same fault takes the third copy too. Reading the mirror too helps only if
the deletion happens to reach it first. `REACH_DELETED_COPY_LOSES_SEGMENT` in `model/zonal_slot.pml` shows the loss.

If two buckets are lost, a segment that only they held has no copy anywhere. The repair lists that loss (S77).

**Test.** `KnownBugSegmentIsLostIfOneOfItsTwoCopiesIsDeleted` in `tests/node/zonal_test.cc` is expected to fail.

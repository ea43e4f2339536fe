# A paused reader counted an emptied zonal bucket

**Found by** the model-run tester `losses`.

**Symptom.** After a pause of its machine, a reader took the 404 of a bucket that had returned empty for an empty slot, and reported an acknowledged part as absent.

**Cause and fix.** Those of [the paused leader](paused_leader_counts_emptied_bucket.md). Each read of a slot now takes two zonal round trips.

**Test.** `PausedMachineTest.ReaderDoesNotCountAnEmptiedBucket`.

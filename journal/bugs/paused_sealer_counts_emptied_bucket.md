# A paused sealer counted an emptied zonal bucket

**Found by** the model-run tester `losses`.

**Symptom.** After a pause of its machine, a sealer's retransmitted seal succeeded in a bucket that had returned empty. The log ended before an acknowledged segment.

**Cause and fix.** Those of [the paused leader](paused_leader_counts_emptied_bucket.md).

**Test.** `PausedMachineTest.SealerDoesNotCountAnEmptiedBucket`. The script needs an acknowledgement after the fence of the head, which S5 now excludes. It passes if
that is refused, so only the unit test reaches the sealer's check.

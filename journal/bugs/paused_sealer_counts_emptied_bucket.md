# A paused sealer counted an emptied zonal bucket

**Found by** the model-run tester `losses`.

**Symptom.** After a pause of its machine, a sealer's retransmitted seal succeeded in a bucket that had returned empty. The log ended before an acknowledged segment.

**Cause and fix.** Those of [the paused leader](paused_leader_counts_emptied_bucket.md).

**Test.** `PausedMachineTest.SealerDoesNotCountAnEmptiedBucket`. The script's leader committed without a read of its head, which is no longer possible. It now closes
its batch before the takeover, and its writes arrive at the same step as before.

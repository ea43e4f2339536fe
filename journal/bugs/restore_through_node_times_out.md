# A restore outlasted its request, and collided with its own retry

**Found by** the model-run `backup` and `clients` tests of 2027-01-08, on commit 6958471.

**How it showed.** `python_restore_of_replaced_parts_fails` and `restore_through_node_times_out` ended with `precondition_failed`, although nobody else wrote to the target.

**Cause.** The stop time was checked only between pages of 1,000 parts, and each copy committed by itself. The retry raced the first request.

**Fix.** Only the first 16 copies, or 64 small ones, start after the stop time. An earlier attempt allowed one, and 400 parts then took over 140 s on a slow store. The finished prefix commits with the [record](repeated_restore_brings_back_merged_parts.md), and the reply names its
last part. A request that loses the race for the record continues after the winner's last name. One part whose copy outlasts the client's timeout still
fails that call, but the node commits it, and the repetition continues.

**Cost.** A page with replaced parts takes one refused transaction, and a read of each later part's reference. A transaction holds at most 32 MiB of small copies.

**Tests.** `RestoreTest.StartsOnlyItsFirstCopiesAfterItsStopTime` and `RestoreTest.ConcurrentRequestsBindEachNameOnce`.

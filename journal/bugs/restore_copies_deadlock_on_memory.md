# The copies of a restore deadlocked on the memory budget

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** A restore with 128 removed parts of 40 MiB copied none until its timeout, and unrelated reads on that node waited as long.

**Cause.** Each copy kept its read reservation while it waited for a writer's memory, and the copies that had a writer's memory waited for a read.

**Fix.** `NodeService::StageCopy` releases the read reservation first. A restore runs 16 large copies at a time instead of 128.

**Cost.** A waiting copy holds up to 4 MiB outside the budget, so 64 MiB for each running restore.

**Test.** tests/reproductions/restore_copies_deadlock_on_memory.py.

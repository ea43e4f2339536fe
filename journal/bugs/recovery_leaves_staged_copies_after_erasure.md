# A run left staged copies in a recovered pool

**Found by** the model-run tester `final_operator`.

**How it showed.** `deed recover` ran while a run was copying. The run staged over 300 further parts, whose bytes outlasted the erasure of their table.

**Cause.** The commit of a copy was not fenced, and a run checks its claim only every 2 s. The recovery drops `staged/` once.

**Fix (S161).** That commit requires that a claim exists, in any version, so workers stay independent of the coordinator. The recovery removes the claim and `staged/` in one transaction, also if its listing has shown no copy.

**Cost, by reasoning.** If the backup's nodes have split `.deed-backup`, the commit of a copy also involves the shard of the claim.

**Tests.** `StagingTest.ACopyNeedsTheClaimOfARun`, `backup.pml`, and a check of the simulator's recovered pool.

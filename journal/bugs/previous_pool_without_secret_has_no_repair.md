# A pool of 0.2 with a damaged `secret` could be neither upgraded nor repaired

**Found by** the model-run `review_a` test of 2027-01-08, on commit 428a7b3.

**How it showed.** Each node failed with `corrupt`, and the repair asked for an upgrade.

**Cause.** A node reads `secret` before the upgrade, to ask whether old servers run.

**Fix.** `deed repair` replaces a damaged `secret` before it refuses the pool. Letting a node do so was rejected: any writing
command would then upgrade a pool whose servers it cannot detect. A damaged `pool` of format 2 has no fix, since no other
object has its settings.

**Cost.** After that repair, the upgrade cannot detect running servers of 0.2, and fences them.

**Test.** `test_damaged_pool_is_upgraded_and_repaired` in tests/upgrade.

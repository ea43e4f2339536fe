# A running pool of 0.2 prevented the upgrade of its copy

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** The node on the copy exited, and told the operator to stop the original's server.

**Cause.** The copy has the same secret and lists the same peer addresses. Any answer of an old process counted.

**Fix.** An answer counts only if it names the log that the pool has registered for that address.

**Cost.** An old server that is between two logs at that instant does not stop the upgrade, which then fences it.

**Test.** `test_copy_is_upgraded_and_used_beside_its_original` in tests/upgrade.

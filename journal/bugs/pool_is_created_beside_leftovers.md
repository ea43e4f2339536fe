# A pool was created beside the last objects of a deleted one

**Found by** a model-run test of 2027-01-08 on commit 6958471, as a lead that it saw once.

**How it showed.** After an interrupted recursive deletion, a node created a new pool, and an old registration stopped its
collector.

**Cause.** `FindUsedKey` did not look under `registrations/` and `unloaded/`, which such a deletion reaches last.

**Fix.** Their objects prevent a creation too (S26). `secret` still does not, because an unfinished creation leaves it.
Counting `zonal/config` failed: the simulator enables zonal logs before the pool exists. That register states its pool's id (S27).

**Cost.** Two more LISTs at the creation of a pool.

**Test.** `PoolCreationTest.FailsBesideAnObjectOfADeletedPool`.

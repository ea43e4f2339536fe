# A write with a fence never committed beside other writes if it had to read first

**Found by** a model-run test of the fence, before any release had it.

**How it showed.** A CopyObject from another leader to a key that others overwrote several hundred times a second timed out after hundreds of checks. So did a drop without a key whose blocks were not cached.

**Cause.** The leader released the lock of the check when the request returned. The waiting writes ran while the operation read its source or its blocks, and outdated its fence again.

**Fix.** The operation keeps the lock until it ends or must wait for another lock. The lock still expires, and lasts twice as long at the next check. The cost: other writes of those names wait for these reads.

**Test.** `CallerFenceTest.ACopyKeepsItsLockWhileItReadsItsSourceFromAnotherLeader`.

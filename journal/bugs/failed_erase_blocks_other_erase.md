# A failed erasure blocked another one until its timeout

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** Of two overlapping erasures, the later one failed. The first then waited for an hour, and blamed a healthy server.

**Cause.** The later one withdrew the request that both shared, and the first never checked whether one was still active.

**Fix.** An erasure that finds no active request starts both of its requests again. Renewing only the current one was rejected, because leaders may have unloaded shards in between.

**Test.** `ErasureTest.RenewsARequestThatAnotherErasureHasWithdrawn`.

# An erasure failed early while its node limited the deletes in a zonal bucket

**Found by** `deed-sim --seed 910040762` on 5868c0e5: "liveness: the erasure fails: the zonal bucket logs--az0--x-s3 still holds collected segments".

**Symptom.** A zonal bucket had been failing, so the nodes still limited their deletes in it, and had deferred its cleanups. 20 s after the last fault, an erasure failed with `unavailable`,
although more than 9 minutes of its timeout remained. Its message suggested `deed zonal forget` for a healthy bucket. Nothing was lost, and the erasure did not claim success.

**Cause.** The cause was in the product. A pending cleanup gets 5 s, so that a bucket that is down is reported quickly. That time also covered the wait for the node's own request limit.

**Fix.** If a pending cleanup times out while the node limits its deletes in that bucket, it continues until the caller's deadline. With only this change the seed passes on 5868c0e5,
and without it the same build gives the original digest.

**Cost.** If a bucket answers every delete with SlowDown, the erasure now reports that at its timeout, instead of after 5 s.

**Test.** `ZonalTest.ErasureWaitsForABucketThatThrottlesItsDeletions`, which fails without the fix.

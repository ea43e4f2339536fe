# A zonal bucket that returned empty blocked its cleanups

**Found by** a model-run test of the simulator on 2027-01-09: seed 3211 of a development build.

**How it showed.** A zonal bucket lost its objects, and a sealer created a head in it again. A node that had seen the former head deleted nothing more in that bucket.
Objects under `zonal/cleanups/` accumulated, and an erasure by that node would have failed.

**Cause.** Each bucket has its own `PoolGuard`. It saw the head go backwards, and then failed every request to the bucket, including deletions.

**Fix.** Cleanups use a second access to the bucket, which reads no head. Reads and writes of the log still avoid the bucket. The node still logs that "this process has stopped",
although only its use of that bucket has.

**Test.** `ZonalTest.CleanupsContinueInABucketWhoseHeadWentBackwards`.

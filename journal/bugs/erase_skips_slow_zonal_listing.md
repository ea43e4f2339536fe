# An erasure skipped a slow zonal bucket

**Found by** the model-run test `stores`, on version 0.5.0.

**How it showed.** `deed gc erase` exited with 0, and a bucket whose LIST took 2 s still had a late segment with the erased bytes.

**Cause.** A listing skipped a zonal bucket after 1 s or an error, and the sweep counted that pass as complete.

**Fix.** The reply states that it has skipped a bucket, unless that is forgotten or does not exist. The sweep of an erasure then repeats the page. A background sweep continues, but its pass counts for no erasure.
A zonal page has the sweep's timeout of 5 s.

**Cost.** An erasure fails while a zonal bucket cannot be listed, unless it has `--skip-sweep`.

**Test.** `ZonalSweepTest`.

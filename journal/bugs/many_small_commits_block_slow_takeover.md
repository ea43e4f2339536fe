# Many small commits block a takeover at 120 KB/s

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it shows.** After 600 commits and a kill of the leader, a successor behind a proxy of 120 KB/s committed nothing in 210 s. The log has 3.1 MB.

**Cause.** Four checkpoints were read 117 times in 75 s. Probably their small reads time out and are hedged, since only reads of segments track their progress.

**Attempt.** [A limit on the read-ahead](small_segments_block_slow_takeover.md) fixed a simulated log of 600 segments, but not this case.

**Fix.** Every read tracks its progress. The takeover took 18 s.

**Test.** The script of this name.

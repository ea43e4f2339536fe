# An erasure that a pause rejected still ended the undo of drops

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** `deed gc erase` exited with 1, "the collector is paused", and some servers had ended their drops.

**Cause.** The command wrote its request before its first round checked the pause, and withdrew it a few round trips later.

**Fix.** The request follows a committed round (S81), and its write to `gc/state` is refused if the collector is paused or stopped.

**Test.** `RetentionTest.ARejectedErasureWritesNoRequest`.

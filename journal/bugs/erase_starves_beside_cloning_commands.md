# Commands that clone parts kept an erasure from finishing

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it shows.** `deed gc erase` exits with 1 at its timeout, on one node without a fault.
`deed clone` creates a table every 0.5 s. With `--node`, the erasure takes 30 s.

**Cause**, from reading. Each command leaves a sealed log without a partial report (S35), which ends the sequence of consecutive cuts.

**Fix.** [Erased epochs](../erasure.md#erased-epochs) (S123).

**Test.** The script of this name, and `ErasureTest.FinishesWhileCommandsCloneAPart`.

# Renames in new tables kept an erasure from finishing

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it shows.** `deed gc erase` exits with 1 at its timeout, on one node without a fault.
A client creates a table every 0.5 s, and renames its part. Without the rename, the erasure takes 30 s.

**Cause**, from reading. The renamed part has a write time, so `HasOnlyNewObjects` is false, and `ErasureProgress::RecordChange` suspends the
partial reports (S35), although the object is later than the request.

**Fix.** [Erased epochs](../erasure.md#erased-epochs) (S123).

**Test.** The script of this name, and `ErasureTest.FinishesWhileNewTablesRenameTheirPartsAndAreDropped`.

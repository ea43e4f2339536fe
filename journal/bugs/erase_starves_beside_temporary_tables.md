# Temporary tables kept an erasure from finishing

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it shows.** `deed gc erase` exits with 1 at its timeout, on one node without a fault.
A client creates and drops a table every 0.5 s. With permanent drops, the erasure takes 13 s.

**Cause**, from reading. The drop adds retained parts to a pending shard, which suspends the partial reports
[as a rename does](erase_starves_beside_renames_in_new_tables.md).

**Fix.** [Erased epochs](../erasure.md#erased-epochs) (S123).

**Test.** The script of this name, and `ErasureTest.FinishesWhileNewTablesRenameTheirPartsAndAreDropped`.

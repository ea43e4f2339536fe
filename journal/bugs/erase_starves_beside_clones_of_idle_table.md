# Clones from an idle table kept an erasure from finishing

**Found by** the model-run `test_fixes3` test of 2027-01-09, on commit 573b3c9.

**How it shows.** `deed gc erase` exits with 1 at its timeout, on one node without a fault.
A client clones a part of an unloaded table every 0.5 s. With the table loaded, the erasure takes 11 s.

**Cause**, from reading. Each clone makes the old pack pending again. Only the leader of its source copies that pack, and the erasure wakes
idle tables only after its first request.

**Fix.** [Erased epochs](../erasure.md#erased-epochs) (S123).

**Test.** The script of this name, and `ErasureTest.FinishesWhileAPartOfAnUnloadedTableIsCloned`.

# A token without `write` created namespaces

**Found by** a model-run test of the views of readers and of S100, before their release.

**How it showed.** A reader opened a view of an absent namespace, or sent a refused transaction with two absent sources. Those names were then listed for good.

**Cause.** A view and a lock need a leader, and the first leader of a namespace creates its binding.

**Fix.** A reader's view of an absent namespace gets 404. A transaction reads the binding of each source whose leader it does not know, and is refused without a lock if there is none.

**Cost.** One more read in both cases.

**A second fix.** A clone with `ignore_missing`, which only the library has, still locked an absent source, since its transaction may commit. Omitting that lock
is not enough: a part could move into the new namespace after the read of its binding, and no clone would find it. So the transaction locks its other
sources, even on one leader, and then reads the binding again. It starts over if one exists. `copy_sources.pml` checks that. The simulator's workload has no such clone.

**Tests.** `CopySourceTest.RefusedCopiesCreateNoSource`, `CloneWithIgnoreMissingCreatesNoSource`, `AbsentSourceTest`, and `test_a_reader_holds_views_and_learns_no_other_id`.

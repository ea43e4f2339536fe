# A discarded part blocks the undo of a drop whose table was renamed during the purge

**Found by** the model-run tester test-moves, on a commit after 0.5.0 that let moves pass a pending drop.

**Symptom.** After the discard of a dropped part of a renamed table, the undo failed with 410 at that part.

**Cause.** The undo also lists the part from the shard's own former runs, in which the discard added no shadow.

**Fix.** The discard hides the part in those runs too, whether it is bound or dropped there.

**Test.** `LostPartOfAnUnpurgedDropIsFoundAndDiscarded` in `tests/repair/move_damage_test.cc`.

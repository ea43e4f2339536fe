# After the repair of one lost purge record of a renamed table, the undo silently lacks parts

**Found by** the model-run tester test-moves, on a commit after 0.5.0 that let moves pass a pending drop.

**Symptom.** One record of a purge from former runs was lost. After the repair, the undo lacked its 220 parts.

**Cause.** That record had their retained copies, and the next one advanced the purge past them.

**Fix.** A salvage with losses retains each purged part of its former runs that an undo or a view contains, and that has no copy.

**Test.** `UndoKeepsThePartsOfALostRecordOfADetachedPurge` in `tests/repair/move_damage_test.cc`.

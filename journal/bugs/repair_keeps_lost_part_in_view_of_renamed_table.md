# A discarded part stays in the view of a large table that has been renamed

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** After a discard, the view of a renamed table still listed the lost part, and its exports failed.

**Cause.** The view reads the former runs of the source, and the discard changed only the target, which has the references.

**Fix.** The discard follows the inherited views to all earlier sources, adds a shadow to their former runs, and gives their views new revisions. It removes the retained part last, so a repetition finds an interrupted one.

**Test.** `DiscardedPartLeavesTheViewOfARenamedTable` in `tests/repair/move_damage_test.cc`.

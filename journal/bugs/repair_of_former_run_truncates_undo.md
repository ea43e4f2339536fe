# After the discard of one run of a detached drop, the undo succeeds without the parts of the intact runs

**Found by** the model-run tester test-moves, on a commit after 0.5.0 that let moves pass a pending drop.

**Symptom.** One former run of a renamed table was lost during a purge. After the discard, the undo also lacked the 4,500 parts of the intact run.

**Cause.** The discard ended all former runs, which had the only references to the unpurged parts.

**Fix.** It first retains their readable dropped parts, and lists the lost ranges of names.

**Test.** `UndoKeepsTheDroppedPartsOfTheIntactFormerRuns` in `tests/repair/move_damage_test.cc`.

# The repair of a move's lost resolution brings back the parts of an intact drop

**Found by** the model-run tester test-moves, on a commit after 0.5.0 that let moves pass a pending drop.

**Symptom.** The resolution of an exchange was lost during a purge. After the repair, the other table had 759 of 1,200 permanently dropped parts.

**Cause.** The salvage kept the runs with the dropped parts, and later records ended their drop without removing them from those runs.

**Fix.** A salvage lists each drop again that has ended after a loss, and then purges all its dropped parts.

**Test.** `LostResolutionOfAnExchangeBringsNoDroppedPartBack` in `tests/repair/move_damage_test.cc`.

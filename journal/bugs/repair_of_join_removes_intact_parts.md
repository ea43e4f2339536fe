# The repair of one segment of a join removes the intact parts of a child

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** One segment with two resolutions of a join was lost. Half of the parts were neither in the table nor in `.deed-lost`.

**Cause.** The repair removed the parts that the newest map gave to the root, whose intent was later aborted.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).

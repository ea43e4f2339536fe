# The repair of a split's lost decision removes half of a table, without a copy

**Found by** the model-run tester losses, on 0.5.0.

**Symptom.** The decision of a split was lost after one child had resolved it. 151 of 300 earlier parts were gone.

**Cause.** The repair removed the parts of the other child from the root, and that child's staged parts were later aborted.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).

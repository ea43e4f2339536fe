# After a repair during a split, the table stays unavailable while fsck and repair exit with 0

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** One child's intent of a decided split was lost. Listings then timed out for good, while fsck passed.

**Cause.** The repair gave a damaged shard only a map that some shard had already resolved.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).

# A rebuild of the index beside a split and a join made the collector delete a live blob

**Found by** the model-run tester test-operator.

**How it showed.** A table was split and joined again between fsck's listing of the shards and its trace, and a part with a shared blob was removed meanwhile. A check reported a false `overcount`. After `--rebuild-index`, the collector deleted the blob.

**Cause.** The trace loaded the listed shards and those of the newest generation. It took the other shards for empty, and did not undo their changes, although the runs that they had passed on included them. So the removal was subtracted twice.

**Fix.** The trace loads the shards of every generation of the map (S125).

**Test.** `DelayedFsckTest.CountsTheRemovalsOfShardsThatExistOnlyBetweenTheListingAndTheTrace`.

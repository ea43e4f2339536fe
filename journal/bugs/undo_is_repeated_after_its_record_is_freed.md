# An undo bound merged parts again after `.deed-restore` was freed

**Found by** a model-run review of the fixes of restores.

**How it showed.** A drop was undone, restored parts were merged, and `.deed-restore` was dropped. The repetition of the undo duplicated rows.

**Cause.** The proof of an undo relied on its record for the names that it had bound, and took an absent record for an empty one.

**Fix.** Each record has a part that never changes, whose version is its id. Each transaction of a restore, also of an undo, stores that id in the table's restore history. An undo has no proof after an entry with another id.

**Rejected.** A list of the undone states in each shard: it would need a bound, whereas two entries suffice for the ids.

**Cost.** Once the records are freed, any restore since a drop prevents its undo beside other parts, also the undo of another drop.

**Test.** `AnUndoWhoseRecordIsFreedIsNotRepeatedBesideAMerge` and `AnUndoWhoseRecordIsFreedIsNotRepeatedAfterARename`.

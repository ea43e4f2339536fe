# A restore to a time that overlapped a join succeeded with no parts

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** `deed restore --at` returned `part_count` 0 while the table was joined.

**Cause.** `RevisionFinder::FindRestorePoint` read the position of the empty root of a split table. It then asked the node's map cache, which had learned of the join since, and took that position for the whole table.

**Fix.** It decides by the map in the same answer as the position. That also covers a split during the call.

**Cost.** None.

**Test.** tests/reproductions/restore_during_join_is_empty.py.

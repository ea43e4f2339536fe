# A snapshot after a large drop escaped the restore history

**Found by** the model-run tester `core_history`.

**How it showed.** After one transaction had dropped 1,000 parts and taken a snapshot into the table, the undo of an earlier drop bound parts beside their merged form.

**Cause.** The history takes the first change of a transaction, and the planner set the state digest only on changes that added a part.

**Fix.** It sets the digest on all changes of a shard in which any change adds a part.

**Test.** `ASnapshotAfterALargeDropEndsTheProofOfAnUndo`.

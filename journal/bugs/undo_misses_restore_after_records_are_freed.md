# After `.deed-restore` is freed, an undo binds a merged part beside its restored sources

**Found by** the model-run tester test-history.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** The absence of a record in `.deed-restore` counted as a proof that no restore had followed the drop.

**Fix.** That evidence is in the shards of the table. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropIsNotUndoneBesideARestoreWhoseRecordIsFreed` and `ARestoreUnderAFormerNamePreventsAnUndoWithoutItsRecord`.

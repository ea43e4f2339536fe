# An undo misses a restore that began before its drop, and duplicates rows

**Found by** the model-run tester test-history.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** An undo compared its drop with the start of each other restore, which may bind parts long after that.

**Fix.** The shard stores the position at which a restore has bound a part. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropIsNotUndoneBesideARestoreThatBeganBeforeIt`.

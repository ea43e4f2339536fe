# The undo of a drop ignores a restore that began before the drop and bound parts after it

**Found by** the model-run tester test-operator.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** An undo compared its drop with the start of each other restore, which may bind parts long after that.

**Fix.** The shard stores the position at which a restore has bound a part. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropIsNotUndoneBesideARestoreThatBeganBeforeIt`.

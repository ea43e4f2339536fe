# A restore without `--keep-existing` misses the merges that commit while it runs

**Found by** the model-run tester test-history.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** Without `keep_existing`, only the check at the start applied, and it accepts the parts of the state. One of them was merged before its page.

**Fix.** Every restore without `restart` needs a proof for each absent name. See [restore-proofs.md](../restore-proofs.md).

**Test.** `AMergeDuringARestoreWithoutKeepExistingIsNoticed`.

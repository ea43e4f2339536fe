# An undo that is continued after a rename brings back merged parts

**Found by** the model-run tester backups.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** The progress belongs to the name of the target, so the new name had none.

**Fix.** [8a010d06](restore_misses_merge_of_two_transactions.md) ended this case, and the present check keeps it so. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropIsNotUndoneAgainAfterTheRenameOfItsTable`.

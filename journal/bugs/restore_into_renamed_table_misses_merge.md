# A restore into a renamed table misses the merges that commit while it runs

**Found by** the model-run tester backups.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** After a transfer, the target was checked once, and that check covered all later pages.

**Fix.** [8a010d06](restore_misses_merge_of_two_transactions.md) ended this case, and the present check keeps it so. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ACheckOfTheTargetCoversOnlyTheNamesThatWereAbsentThen`.

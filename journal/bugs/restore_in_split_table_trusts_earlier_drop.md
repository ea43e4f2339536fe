# In a split table, a drop from before the state turns the check for merges off

**Found by** the model-run tester backups.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** The drops of former shards counted as later than the state, and any later drop turned the check off.

**Fix.** [8a010d06](restore_misses_merge_of_two_transactions.md) ended this case, and the present check keeps it so. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropDoesNotHideAMergeOnceTheFeedHasExpired` and `OnlyADropThatBoundNoNameIsUndoneBesideNewParts`.

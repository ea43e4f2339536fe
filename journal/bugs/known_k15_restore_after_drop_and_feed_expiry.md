# After a drop and the expiry of the feed, a restore binds merged parts

**Found by** the model-run tester backups.

**How it showed.** The restore succeeded, and the table had the sources of a merge beside its output.

**Cause.** Once the feed had expired, any later drop turned the check off for its names.

**Fix.** [8a010d06](restore_misses_merge_of_two_transactions.md) ended this case, and the present check keeps it so. See [restore-proofs.md](../restore-proofs.md).

**Test.** `ADropDoesNotHideAMergeOnceTheFeedHasExpired`.

# An exchange brought dropped parts back

**Found by** a model-run test of the catalog.

**How it showed.** About 2,000 permanently dropped parts were listed again after an exchange. Their second removal let the collector delete the blob of a clone.

**Cause and fix.** A run with names outside its shard's range went to one target, and their shadows went to another. See [join_after_purge_loses_restored_parts](join_after_purge_loses_restored_parts.md).
Parts that 0.5.0 has already brought back stay listed. fsck reports them as `misplaced_part`, and [a repair removes them](automatic_join_after_upgrade_loses_undone_parts.md).

**Tests.** `PendingDropTest.AnExchangeBringsNoMisplacedPartOfAnEarlierReleaseBack`, which failed before the fix, and `PendingDropTest.AMisplacedPartIsReportedAndAJoinOmitsIt`.

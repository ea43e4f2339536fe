# Nothing named or recovered the parts that a join of 0.5.0 had hidden

**Found by** the model-run tester `catalog`, as the remainder of [join_after_purge_loses_restored_parts](join_after_purge_loses_restored_parts.md).

**How it showed.** After the upgrade, 2,242 of 4,350 parts stayed absent. `deed fsck` reported only an `overcount`, and named parts that were intact. Its remedy, a rebuild of the index, would free the hidden bytes.

**Cause.** The joined shard has the shadows of another shard's dropped parts. They were believed to look like removals, but they do not while the runs of that join remain:

- Release 0.5.0 stored the hash range of the source in each inherited run, although it did not filter by it. So a misplaced entry is outside the range of its run.
- The shadow of a misplaced part has that part's bound index. No other shard has issued that index, and a removal after the join has the index of the join.

**Fix.** fsck reports a stored part as `hidden_part` if only such shadows hide it, and no later drop covers it (`FindHiddenParts`). It reads nothing for a shard without such runs.
`deed repair` copies these parts into `.deed-lost`, rewrites the runs of their shard, and only then rebuilds the index.

**Rejected.** Filtering the runs when the pool is opened, or binding the parts in the repair. The operator may have recovered them from a backup and merged them since, which leaves no trace. They would then duplicate rows.

Those runs and bytes [are kept until the repair](compaction_forgets_parts_hidden_by_older_join.md).

**Tests.** The script, `PendingDropTest.FsckNamesTheHiddenPartsThatNoLaterChangeHasReplaced` and `PendingDropTest.ARepairCopiesTheHiddenPartsBeforeItFreesTheirBytes`.

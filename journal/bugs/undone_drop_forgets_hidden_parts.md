# A drop that was undone ended the protection of hidden parts

**Found by** the model-run tester `store_repair_fixes`, as a gap in the fix of [compaction_forgets_parts_hidden_by_older_join](compaction_forgets_parts_hidden_by_older_join.md).

**How it showed.** A table with 1,585 hidden parts was dropped, and the drop was undone. The undo omitted those parts, `deed fsck` no longer named them, and the repair copied none.

**Cause.** The search took each later drop for the removal of the hidden parts.

**Fix.** A drop counts only if it is permanent or its undo has expired, and no restore into the shard has followed it. No drop counts for former runs, since other shards may have had its undo.

**Cost.** A repair can copy a part of a dropped partition into `.deed-lost`, also after a permanent drop if the table was split, joined, renamed or restored into. It lists each copy.

**Limit.** An undo into another table leaves no trace in the shard. The hidden parts are then kept and reported only for the undo period. `KnownBugAnUndoIntoAnotherTableKeepsHiddenPartsOnlyForTheUndoPeriod` shows that.

**Tests.** The script and `PendingDropTest.ADropThatIsUndoneKeepsTheHiddenParts`. The drop in `FsckNamesTheHiddenPartsThatNoLaterChangeHasReplaced` is now permanent.

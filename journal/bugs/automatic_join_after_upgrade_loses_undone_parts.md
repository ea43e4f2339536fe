# An automatic join removed misplaced parts that an undo had acknowledged

**Found by** the model-run tester `operator_tools`.

**How it showed.** An exchange of 0.5.0 had [brought dropped parts back](exchange_after_purge_brings_back_dropped_parts.md), and the undo of their drop had skipped them as existing. After the upgrade, the table was quiet and was joined.
Up to 2,047 listed parts disappeared, and `deed fsck` passed.

**Cause.** A move narrows each run to the range of its source, which omits the bound parts outside it. That is right only if their drop was not undone, which no record shows.

**Fix.** A shard of a generation that an earlier release has created scans its parts before it grants the lock of a split, a join or a transfer. It refuses that lock while one is misplaced. Each new generation has
`has_checked_placement`, so it needs no scan. `deed repair --discard-lost` copies the misplaced parts into `.deed-lost`, and removes them from their shard. That replaces the manual remedy, which relied on the join.

The metadata of a run cannot replace the scan, since a compaction keeps such parts and drops the range of their source.

**Cost.** The first move of a table that an earlier release has split waits for one listing of each shard. A table with misplaced parts is not split, joined or renamed until the repair.

**Tests.** The script, and `PendingDropTest.NoMoveOmitsAMisplacedPartBeforeARepairHasCopiedIt`.

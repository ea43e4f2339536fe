# A rename, a split or a join waited for the purge of a drop

**Found by** a model-run test of the open leads. The manual stated the limit.

**How it showed.** After the drop of 500,000 parts, a rename was `unresolved` at its timeout of 30 s. The purge of 20 million parts takes hours, and a busy table was not split meanwhile.

**Cause.** Dropped parts hold their references in the runs of their shard, and a move passes those runs on.

**Fix, in format 5.** The move *detaches* the pending drops:

- The targets inherit the runs with a list of excluded drops, and rewrite them as they rewrite any narrowed run.
- The source keeps the runs as former runs, with the drops. The purge continues there. Former runs get no shadows, so each record also logs the name that the purge has reached.
- A second pass reads the shard's own table, in which a repair may have left parts of the drop. They would otherwise be bound again at its end. It removes them without keeping them for the undo.
- The resolution purges the resident dropped parts itself, since an inherited part may have the same name.
- Listings of earlier revisions, resolves by version and fsck read the unpurged parts from the former runs. No purge runs while a move has locked the shard, so that a trace may apply its intent.

**Rejected.** If the targets purged, the undo would depend on a chain of inherited views, and would copy the bytes after a transfer. If the dropped runs stayed in the source's own table, their names could
collide with the parts that an exchange brings. A faster purge would only have moved the limit.

**A mistake on the way.** An inherited shadow keeps the bound index of its source. So a run of such shadows counted as covered by the detached drop, listings skipped it, and removed parts came back.
`deed-sim --drops` found this in seed 7 before it landed. `IsRunDropped` now ignores detached drops.

**Cost, by reasoning.** The former runs stay until the purge ends. The status does not count the parts of a detached drop.

**Tests.** `PendingDropTest.ATableIsSplitAndJoinedWhileItsRunsArePurged`, `...AnExchangeDoesNotWaitForPurgesAndTheirSuccessorFinishesThem`, `...ADetachedDropHidesNoInheritedShadow` and `deed-sim --drops`.

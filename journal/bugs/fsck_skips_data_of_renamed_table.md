# `deed fsck --verify-data` skipped a table that was renamed meanwhile

**How it showed.** The check exited with 0 although the table had a corrupt blob. Exchanges and renames of single parts had the same effect, and `deed repair --verify-data` listed no loss.

**Cause.** The verification loaded the namespaces of the trace again, each at its own instant. A part that left an unvisited namespace for a visited or a new one was in no loaded state.

**Fix.** `SweepShards` replaces the two loops over namespaces that follow the trace. It reads the ends of the logs, finds the shards again, and visits them. Meanwhile `MoveFollower` polls the logs each second, and once more after the last visit.
A part that no loaded state has was moved by a record between the first and the last poll, so the sweep also checks the parts of those records, and the runs that a committed intent inherits. No move makes it start again.

| Rejected option | Reason |
|---|---|
| Visit the new and the changed namespaces again, up to five times | A table that is exchanged during each visit fails the check, and the rename of a part changes no properties. |
| Compare the partner links (S74) of the loaded states | They never agree beside a steady rate of transactions across namespaces. |
| Read the logs once, at the end | It needs a pin for the whole verification, which keeps all segments for hours, and needs write access. |
| Check each part that the logs add | The check would read all that is published while it runs. |

**Wrong guess.** The `sequence` of a part does not identify a copy, since a rename assigns a new one. `ListMovedParts` uses the headers and the removed spans instead.

**Cost and limits.**
- A sweep reads each segment that is written while it runs, and keeps the tail of each log in memory. A transfer costs one more scan of its table, unless earlier transfers had all its runs. Neither was measured on a fleet.
- If the collector deletes a segment or a moved run before it is read, a sweep without a problem starts again, in at most five tries. One with a problem returns its report, which may then lack a moved part.
- A moved part is reported once for each object, under the name of its move. A repair discards by the current name, and then checks again.
- A log that is created and retired between two polls is [found in the collector's cuts](fsck_misses_move_in_retired_log.md).

**Tests.** The script of this name, and `FsckMovesTest`. Of its 15 cases without a collector, 14 fail without the fix. In the other one, the trace was already repeated (S155).

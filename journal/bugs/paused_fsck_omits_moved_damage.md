# A paused `deed fsck` omitted a damaged part if it had found another problem

**Found** by reading, as the remainder of [fsck_misses_move_in_retired_log](fsck_misses_move_in_retired_log.md).

**How it showed.** Two parts were corrupt. During a pause of the check, one of them moved, and the collector deleted the record of that move. The report had only the other.

**Cause.** `SweepShards` started again only if the report was empty, since reported damage could be the reason for the unreadable record.

**Fix (S155).** It starts again in any case. A new try needs no object that was collected before its start, so a try that cannot start, or that fails at the same object again, has met damage and keeps its report.
The problems of an earlier try stay listed unless a later one finds a problem of the same object.

**Cost.** A check of a pool with an unreadable move sweeps it twice. One that is overtaken five times fails with `unavailable`, as it already did for an intact pool.

**Test.** `FsckMovesTest.StartsAgainAlthoughItHasFoundAnotherProblem`.

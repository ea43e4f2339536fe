# A brief error of the store's clock postdates commits

**Its remainder is [fixed](store_clock_step_postdates_last_modified.md). Found by** the model-run tester `ttl_memory_fixes`, in the fix of [paused_machine_backdates_commits](paused_machine_backdates_commits.md).

**How it showed.** The store's clock was 10 minutes ahead for 5 s. Afterwards, `deed restore --at` was `expired` for 10 minutes, and the gateway answered 304 for an overwritten object and ignored `If-Unmodified-Since`. Version 0.5.0 was right.

**Cause.** A node follows a lead of the store's clock after 2 s, so those commits had future times. The first right timestamp then made all times up to the wrong one ambiguous.

**Fix of the restore (S83).** Those changes have both times in their records. So a later change whose clocks agree refutes them, and only the times before it stay ambiguous. The view of a drop is not selected for a time at which the timeline shows a later position.

**Fix of the gateway (S83).** The timeline of a shard keeps the ranges of timestamps that a later change has not reached. A date condition that is later than the object's `Last-Modified` reads those of the bucket.
If the date is in such a range, and the object was committed after its start, the object counts as modified. That holds also after a delete, and after the date has passed.

**Cost.** Such a request queries each shard of the bucket. A client that sends the `Last-Modified` that it got needs no query. A date from its own clock that falls into a range gets 200 or 412 although the object may be unchanged.

**Limit.** A shard keeps its eight largest errors. A [rename](renamed_postdated_object_returns_not_modified.md) leaves them behind, and gives the objects its own time.

**What remains.** A part that is committed during the error keeps its future `commit_time_ms`, so its successor has an earlier `Last-Modified`. A single node observes exactly the same when its machine is paused with its clocks, and the right time is then the other one.
So each choice is wrong in one of the two cases. The earlier fix stays, because a paused machine is the more ordinary fault, and backdated all later commits.

| Option | Verdict, by reasoning |
|---|---|
| A successor is never older than the version that it replaces | Rejected. Equal times still give 304, and one more second for each overwrite lets a busy object drift away for good. |
| Serve no `Last-Modified` after the gateway's own clock | Rejected. A gateway with a slow clock would give each recent object a new date every second. |
| Ignore a condition whose date is in the future | Rejected. The wrong 304 would return once that date has passed. |
| Wait longer than 2 s | Rejected. It only moves the error to the paused machine. |
| The clocks of peers decide | Not tried. It would not help a single node, nor nodes whose common host is paused. |

**No fix exists.** In one run, the store's clock steps 10 minutes ahead. In the other, the machines of all nodes are paused for 10 minutes with their clocks. Until the store's clock is corrected, which may take any time, every node gets the same replies and clock readings in both.
In the second run, a commit must get the store's time (S83), so it gets that time in the first too. After the correction, its successor must again be within 2 s of the store's clock, and so is earlier. To rewrite the first time would change an answer that clients already have.

**Tests.** `TtlTest.TimesAfterAnErrorOfTheStoreClockSelectTheirStates`. The script and `TimelineMoveTest.KeepsPostdatedTimesAfterTheirPositionsAndBesideSmallerErrors` cover the conditions.
`store_clock_step_postdates_last_modified` shows the future commit time, and is an expected failure.

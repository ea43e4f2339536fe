# The erasure oracle allowed no time for a backlog

**Found by** `deed-sim --seed 910022812` on 5868c0e5: "liveness: the erasure fails", with the timeout of a GET after 10 minutes.

**How it showed.** The faults had left 180 checkpoints that no round had folded. The erasure needs a complete round, but after 10 minutes and 14 partial rounds, 66 remained.

**Cause.** The collector was working all the time, under settings that no user can choose:

| Setting | This seed | Default |
|---|---|---|
| Entries in a round | 25 | 4,194,304 |
| Entries in an index run | 4 | 131,072 |
| Merge buffer | 370 bytes | 16 MiB |

A partial round condemns nothing, so its candidates accumulate. The last such round wrote 1,307 objects and took 59 s, of which 52 s passed without a write to the index. That matches
reading its input one run at a time, as this buffer requires. The erasure reported a timeout, which is the documented answer.

**Fix.** The oracle repeats an erasure that has timed out, but only if the collector's backlog has shrunk during that call. The check for garbage already had such a rule.
The seed passes on 5868c0e5 with it: the backlog falls from 180 to 66 and to 0, and the third call succeeds after 66 s.

**Rejected.** Larger minimums for these settings would remove the seeds that have many partial rounds. A longer timeout for all seeds would have hidden
[the slow deletions of short lists](short_garbage_lists_delay_erasure.md), which had no such backlog.

**Test.** `ErasureTest.TimesOutBehindABacklogAndSucceedsOnceThatIsFolded`.

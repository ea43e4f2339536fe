# A view that was opened during an erasure blocked it if its table was joined

**Found by** the model-run tester `leads`.

**How it showed.** A query opened a view 1 to 3 s after the start of `deed gc erase --end-views`, and its table, which had catalog runs, was joined. The erasure failed at its limit.

**Cause.** The erasure must not end that view (S81), and three rules waited for it. A split, a rename and an exchange had the same effect.

1. The view keeps the former runs of its shards, which may have removed manifests, and no shard with former runs was verified.
2. The inherited view had the epoch of the target's log, which may join a round after the source's. It then counted as an earlier view.
3. An earlier view stayed open if its shard kept nothing when the request arrived, and then kept the former runs of a later join.

**Fix.**

1. A verification rewrites the former runs that a later view keeps, without their removed entries. That view proves that their other parts were bound after the start of the erasure.
2. An inherited view takes the least epoch of the views that it stands for. A view that is opened between the intent and the resolution of a move gets the epoch of that intent, since the move may have committed.
3. A request ends the earlier views of a shard whenever that has former runs.

**Rejected.** Delaying joins during a request misses those just before it, and renames cannot wait. Ending the later view would break S81.

**Cost.** One copy of such runs. If a move stays unresolved from before the start of an erasure, that erasure may end a later view of its split table.

**Test.** In `TransferTest`: `AnErasureRewritesTheFormerRunsThatALaterViewKeeps`, `AnErasureDoesNotAwaitAnInheritedViewThatStandsForALaterOne` and
`AnErasureEndsAnEarlierViewOfATableThatIsRenamedDuringIt`. None of 300 simulator seeds reached the rewrite.

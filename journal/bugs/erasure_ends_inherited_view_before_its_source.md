# An erasure ended an inherited view before the views of its source

**How it showed.** Seed 1951 at commit 2b5d29cf reported "promise 4: a view of a/b#5 contains version ... which has no reference". The table had been joined while
shard 5 had an open view, and the joined shard had then removed an inherited part. An erasure request ended the inherited view of the joined shard, whose leader removed
the retained part before the record that ended the view of shard 5. The oracle was right.

**Consequence.** In that seed, the gap lasted only until the other record. But a request can end before the source's leader has read it, if the erasure times out or is killed.
The source's view then stayed open and could be renewed, while its removed parts were deleted, and their reads got `expired`. It needed an erasure that was allowed to end views,
and a view from before a split, a join or a transfer of a table with runs. No release has inherited views.

**Cause.** Two rules ended an inherited view: S117, after its sources' views, and S68, whatever the sources did.

**Fix.** Only S117 ends it. A shard states an erasure request only after a sweep that began without an inherited view from before that erasure. The sources end their own views on the same
request, because they have former runs. So an erasure takes up to 2 s longer for each split, join or transfer in the chain.

**Cost, by reasoning.** If a view is opened and its table is split while an erasure starts, the source may keep that view under S81. The erasure then waits until the view ends, or
times out, and its repetition ends the view.

**Rejected.** An exception in the oracle for views during an erasure would have hidden the view that stays open.

**Tests.** `TransferTest.AnErasureThatMissesTheSourceKeepsThePartsOfItsView`, whose read got `expired` before the fix. The mutant is `erasure_ends_inherited_view`.
`model/catalog_runs.pml` already ends an inherited view only by S117.

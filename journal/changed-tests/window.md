# Tests that the request window has changed

| Test | Change and reason | What now shows that its bug cannot occur |
|---|---|---|
| `RedundancyBudgetTest.EachPurposeLeavesRequestsForTheLaterOnes` | Removed with the purposes. Overdue copies no longer draw on the budget, so hedges cannot use up their share. | `RedundancyBudgetTest.OnlyAnswersPayForHedgesBeyondTheBurst` has the limit of hedges. `CongestionTest.StalledKeyRangeDelaysNoOtherAndGetsFewRequests` and `LostSegmentsAreSentAgainAtTheFirstAnswer` have the overdue copies, and so do the unchanged `Stalled*RecoverTogether`. |
| `CongestionTest.PrioritiesShareALimitByWeight` | It no longer calls `TryAcquireSpare`, which is removed. No write is hedged under a limit. | `ResolverTest.RetryBudgetBoundsTheAddedWritesOfABrownout`, and `settled_write_limit_ratio` of the load scenarios |
| `CongestionTest.ThrottledKeyRangeDelaysNoOther`, `RedundancyBudgetTest.SmallRequestsDoNotPayForLargeCopies` | Only the names and arguments of the calls | The same tests |
| `CreateCheckpoint` of the log's fixture | It waits until the checkpoint's position is proven and in effect, as the checkpointer does. An empty segment that was in flight violated the precondition of `NameCheckpoint`. | The same tests |

# Tests changed with the faster recovery

| Test | Change and reason | What shows that its bug cannot occur |
|---|---|---|
| `FailoverTest.BusyLeaderBehindARefusingLinkReleasesWithoutASeal` | It expected the counter `node.release_requests_skipped` to rise, which showed the path that a refusal took. A refusal alone no longer counts as an exit, so it now expects exactly one release. | The same test: its fault, its timing and its limit of no seal are unchanged. |
| `FailoverTest.ShortLinkFailureOfOneWriterMovesNoNamespace` | It also cuts the writer's link to the only relay. Otherwise the writer sends no release request, whose withdrawal the test checks. Its assertions are unchanged. | `RelayTest.ShortLinkFailureCausesNoReleaseRequest` has the original fault and timing. It expects no move, no release request, and the latency limit for the cut writer too. |
| `ExitedLeaderTest.ALogWithoutATtlStaysOpen`, now `...UntilARead` | It expected that a read of a crashed leader's table seals nothing. Such a read now starts the takeover, by design. The test still expects no seal in 13 s without a read. | That a read disturbs no living leader: `AReadOfAnOverduePartDoesNotSealTheLogOfAPausedLeader`, `AnEarlierRefusalDoesNotSealTheLogOfAPausedLeader`, and `FailedLeaderReadTest.ReaderBehindAFirewallTakesNothingFromALeaderThatItsSuccessorReaches`. |
| The mutants `witnesses_not_asked`, `seal_uses_earlier_walk`, `seal_walks_before_fence` and `revocation_follows_walk` | Their edits follow the changed code, and break the same rules. | The same scenarios and tests must detect them. |

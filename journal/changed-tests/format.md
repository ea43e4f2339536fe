# Tests changed with format 6 and the pool's periods

| Test | Change and reason | What shows that its bug cannot occur |
|---|---|---|
| `UpgradeTest.RequestsNameOnlyLogsAndTheRegistersOfThePool` | It also allows the fence object of the old log. Its old node now has format 5, whose writers read that object (S131). | The same test still rejects every request for a namespace. |
| `RetentionTest.TheRetentionOfAServerLastsFromItsStartUntilAfterItsStop` | Removed. A server's option no longer raises the pool's retention, and nothing lowers it when a server stops. | `PoolPeriodTest.ALeaderAppliesThePoolsPeriodsInsteadOfItsOwn` and `AShorterRetentionSparesWhatIsCondemned`; `restart_shortens_retention.py` is unchanged. |
| `RetentionTest.APausedCollectorDoesNotDelayAGreaterRetention`, `greater_retention_waits_for_round.py` | They raise the period with the command instead of a second server's option. | The same assertions |
| Two tests of `PendingDropTest` with an undo period of 8 minutes | They set it with the command instead of a restart with another option. | The same assertions |
| The mutant `periods_wait_for_a_round` | Removed with the code that it edited. | The mutants `leader_applies_own_periods` and `shorter_retention_is_retroactive` |
| `test_retention_is_refused_where_it_has_no_effect`, `duckdb_reader_ignores_gc_retention.py` | They expect the new text of the refusal. The first also covers a default attach. | The same tests |
| `shard_budget_test.cc`, `snapshot_exceeds_memory_limit.py` | They expect `memory_limit` instead of `invalid_manifest`. | The same tests |
| The reproductions that attach DuckDB | They pass `CREATE_POOL`, which was the default. | The same scripts |
| `NamespaceListingTest.APageChecksAtMostAThousandUnwrittenNamespaces` | Its store is faster. It tests the limit of 1,000 reads, but at the latency of S3 the limit of 3 s ended the page after 906, once the random latencies had shifted. | The same assertion. `APageDoesNotWaitForManySlowPositionReads` tests the time limit. |
| `test_du_and_metrics_count_parts_and_bytes_through_a_failover` | Its wait also continues while the reclaimable bytes are null. | The same assertions |

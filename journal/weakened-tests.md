# Review of the weakened tests

This is a model-run review by a reviewer who wrote none of the changes. It covers the checks that changed between 0.3.0 and 88ec309, and
those that were loosened before 0.3.0. Its last two sections cover later commits. "Restored" means that the check is now at least as strict as it was. A row without a run rests on reading.

## Changed since 0.3.0

| Check | Verdict | Reason or change |
|---|---|---|
| `ReadTest.ClassifiesAMissingObject` | Restored | The cases follow the resolver's new argument, but one in which the first resolve answers `expired` was lost. |
| `S3ResponseTest`, a 416 without a size | Restored | The client now asks for the last byte, and only a second 416 was tested. A new test requires `unavailable` if that byte is in the range, or the request fails. |
| The fuzzer's `resolve` seed | Restored | No seed had a valid version. Two now have the part's real one. |
| `MayHaveEnded` | As strict | It is the exact end time unless the view precedes the end of an erasure, which only a new workload runs. It does not ask whether the view's namespace had removed parts. |
| The copies of a restore (S67) | Restored | The check counted staged parts, and no longer the report's `copied_part_count`. |
| Damage: undetectable rollbacks, bindings, the final fsck, the listing of namespaces | Stricter | Fewer rollbacks are skipped, and no problem may remain after a discard. |
| Damage: writes of a dry run | Replaced | It may write the checkpoint and the runs of a long check. It must now delete each of them. |
| Damage: deletes of a repair | As strict | Only temporary objects that a repair wrote. The final fsck would report the loss of one that is in use. |
| Damage: names in the loss of a transaction | Restored | They were no longer checked, although their namespace is intact. |
| Damage: 150 s for the collector, a blob that is uploaded again | As strict | Both apply only to disturbed repairs, which are new. 40% of the seeds still run an undisturbed one. |
| `sim/mutants/damage.toml`, `shards.toml` | As strict | Six edits follow moved code and break the same rules. Five mutants are new. See [the fourth run](mutation-check.md) for their results. |
| `tests/upgrade/conftest.py` | Stricter | The clients of two releases run instead of one. |
| `seals`, counted at the store (0b40eed) | As strict in logs | It also counts a fence whose reply is lost. `seals <= 2` permits several seal objects for one log, as intended. Each `seals <= 0` keeps the old count. |
| The upgrade's pending marker (47ee6a2) | Restored | `gc run --retention 0` preceded the wait, so no test required the nodes to delete the blob. `test_nodes_execute_a_pending_marker_without_a_command` does. |

## Oracles

The tightened oracles passed seeds 1 to 4,000, and 200,001 to 202,000 on a later commit.

| Check | Verdict | Reason or change |
|---|---|---|
| The zonal oracle (5cf8061) | As strict | It detaches only on a store that ignores conditions, and now covers a set that is created after a loss. |
| An erasure with tiny rounds gets 2 hours | Restored | It has 10 minutes. See [the bug](bugs/short_garbage_lists_delay_erasure.md) that this showed. |
| A read after the faults is repeated | Restored | The first read must succeed. |
| A damaged marker may lose changes (2ff4ce4) | Restored | The marker of a shard excuses only that shard's names. |
| A deleted checkpoint of a running leader | Kept | Only if that leader has stopped for this key, as S27 requires. |
| The slots of a retired log | Restored by a fix of the repair | The exception is gone. |
| The expiry of views, and the state of a restore, with clock errors | Restored earlier | Neither has an exception for clocks any longer. |
| `expired` from the feed with a clock error or an unresolved try | Restored | The first change must be as old as the retention period, to within the clock error or 2 s (S83), whichever is less. |
| An expired page token after a move, with a clock error | Restored | The same bound. |
| The retention of versions with a clock over 15 minutes off | Restored | Checked in true time for every error. |
| 500 partial rounds count as progress | Narrowed | Each must leave fewer unfolded checkpoints than the previous round. A pin alone no longer counts. |
| The erasure check accepts a filled pack | As strict | Every byte of it belongs to a bound part. |
| Events after the history check | As strict | They crashed the checker before. The catalog's oracle still checks those resolves. |
| Ten times the CPU time under ASan | As strict | The release build keeps the guard of 120 s. |

## Mutants

| Mutant | Verdict | Reason or change |
|---|---|---|
| `mixed_generation_shares_indexes` | Replaced | It passed all 48 tests of shards. `TheRootAndTheChildrenOfAPartlySplitNamespaceIssueDisjointIndexes` fails with it. |
| `missing_head_is_new` | Replaced | `LogEvidenceTest.HeadIsLostOnlyIfItsLogHasARegistration` fails with it. |
| `staged_part_in_earlier_revision`, `concurrent_corrections` | Kept | Each has a unit test. Only the second is still a mutant, and it passes 2,000 seeds, as declared. |
| `./run mutants` is not in CI | Open | It does not fit CI's time. [The fourth run](mutation-check.md) found two mutants that did not build, and one that changed nothing. |

## Other tests

| Check | Verdict | Reason or change |
|---|---|---|
| `ChurnTest` | As strict | The two tests swapped names. Both limits remain. |
| A replaced version with `--cache-limit 0` | Kept | Its command overrides the node's retention, so the cache may serve it. `test_version_expires_after_the_retention_period` has the default cache. |
| The sample pool accepts new packs | As strict for the sample | Its packs are counted exactly, and no pack may hold its contents. |
| Permanent drops in `deed bench` | Restored | Three fault runs on 6 nodes drained without them: `every-fault`, `shards` and `processes`. |
| The drain check | As strict | It accepts only control objects that format 3 added. It does not look into `unloaded/`. |
| `LeaderThatAnswersLate...` | Replaced | The behavior changed by design. It requires one release, no seal and no failed call. |
| f81cc13, c17766c, e3172fb, 4386ffc | As strict | They change the set-up, and no assertion. |
| The sanitizers' suppressions | Kept | They are acceptable, though `race:~Cord` is broad. |
| The probe's 2 s, the bench's ramp and spreading, `min_uncongested_duration`, gaps in coverage | Not reviewed | |

## Load scenarios

| Target | Verdict | Reason or change |
|---|---|---|
| A new `met` mark needs five seeds | Restored | The existing marks were not all run again. |
| `slow_store_path`, recovery in 3 s | Restored | Seeds 1 to 7 take 1.75 to 2.5 s. |
| `one_table_killed_during_split`, recovery in 5 s | Restored | Seeds 1 to 5 take 3.25 to 4.75 s. |
| The same with merges of logs | Restored, **missed** | See [the bug](bugs/log_merges_delay_recovery.md). |
| `one_table_killed_leader` on 18 nodes with merges of logs | Restored | Seeds 1 to 7 take at most 0.5 s. |
| `subscribers`, publish p99 within 5% of the control | Restored, **missed** | Seeds 1 to 3 have 1.12, 1.06 and 0.97. |
| `one_table_burst` runs 15 s | As strict | A run of 7 s cannot test a limit of 10 s. |
| `hot_table` and `overloaded_table` without shards | As strict | That was the default when they were written. |
| `one_table`'s merges, `throttled_collector`'s goodput, `full_restart_requests` | Not restored | Marks of speed or cost. |
| `burst`'s recovery, `reclaim_churn`'s deletion gap and stored bytes | **Not restored** | They remain `missed`, and were not run. |

## Changed since 88ec309

One model-run review read the test changes up to 4ba5853. It found no weakened check but `other_shard_p99_ratio`, and `slow_cpu` then
passed seeds 1 to 5. Another read the removed and changed lines from there to dff9277.

| Check | Verdict | Reason or change |
|---|---|---|
| `other_shard_p99_ratio <= 1.2` | **Missed** | A publish waits for the shard of its id (S48). `independent_shard_p99_ratio` has the same limit for the publishes that need no affected shard. |
| `cross_table_renames`, p99 of 500 ms | **Missed** | A cost of S48. A limit of 600 ms is enforced. |
| `slow_cpu`, final p99 of 300 ms on the slow node | **Missed** | A mark of speed. Seed 1 has 324 ms, and 136 ms in the next window. Seeds 2 to 8 have 127 to 145 ms. All eight meet `recovery_s <= 3`. See below. |
| The table formats' store outage (536b270) | Restored | It began only after the id's claim. `test_no_append_is_lost_or_repeated_after_an_outage_during_its_claim` has the earlier fault, and passes with Delta Lake and Lance. |
| A backup by 0.3.0 after one by 0.4 (25c3a4e) | As strict | The script accepts only the documented refusal, and still counts the copies of the part. The upgrade test requires the refusal, and keeps its earlier checks. |
| `StateAtAnyTimeHasEachTransactionWhole`, retention of 30 s | As strict | Its last read came after the retention period of 5 s, so `expired` was correct. It checks the same 18 states. |
| The third call of `test_a_call_executes_once_if_the_receipt_of_another_expires` | Restored in part | `[retry]` requires 200 again, which needed a fix. `[delayed]` requires 503 and an unchanged object; the missing 200 is a known issue with an expected failure. |
| The oracle's exemption of claims (61aeedb) | Stricter | It now applies only to aborts. |
| `CatalogPropertyTest` | As strict | It draws the same 8 types. Its model lacks the new `CONDITIONAL_DROP`. |
| `UploadRegistryTest` | As strict | It follows a new signature, with the same assertions. |
| Damage: S73 after a rolled-back binding | As strict | If a server's write contradicts the served term, the repair must keep the served one. |
| Damage: the objects of a dry run | Narrowed, correctly | It excuses only a PUT that was sent before the key's deletion and applied after it. See [the journal](bugs/damage_oracles_reject_correct_repairs.md). |
| The feed's revision after an unresolved try | Stricter | The check is skipped only for an empty page that keeps the listing's revision. |
| The check for garbage reads the index less often | As strict | The index excuses only old keys of the collector, and is read whenever there is one. |
| `test_rolling_replacement.py` | As strict for user data | It accepts any name in `.deed-restore`, if its part has no files. |
| `test_fetch_content.py` runs before the other tests | As strict | No limit or assertion changed. The fault runs no longer compete with its compiler. |

`slow_cpu` ends after 20 s, which hides a relapse. With `--duration 90`, the slow node's own callers have a publish p99 of 1.7 to 13.5 s in every
window from 30 s on, in seeds 1 to 4. No operation stays unresolved, and the goodput is at least 0.995. The simulator of 0.3.0 has it too, with up to 16 s.
The start coincides with the end of `degraded_duration`, but the cause is not established. It was not tried on real processes.

## Changed since 0.4.0

A model-run review by a reviewer who wrote none of the changes read the removed and changed lines from e178afc to 96b60458. It built no C++, so
the verdicts on C++ tests, mutants and models rest on reading. "Follows the manual" means that the check changed with a documented behavior.

| Check | Verdict | Reason or change |
|---|---|---|
| `CreditWindowTest.StandingTransitDelayHalvesTheCredits` no longer expects a bypass | Not reviewed yet | The bypass after 500 ms was removed. `PathMonitorTest` and `PayloadPathTest` check its replacement. |
| Retries of calls that 0.3 has committed: two tests and two scripts (7325b1a0) | Restored, with the code | They were deleted because format 4 fences older gateways, but the scripts stop the old node first. Both failed from 0.3.0 to 8005c5ba, one with a lost write, and pass with 42d58278. |
| Retries of multipart calls of 0.2: one test and two scripts | **Weakened**, follows the manual | The test now starts with 0.4.0. From 0.2.0, all three retries get 400. |
| The expected failures of lost last segments and of an unsafe store | Restored | Both bugs remain in part, but their tests had been replaced with those of the fixed cases. |
| Three tests of slow links in `LogTest` | Restored | They compared the end with the writer's position instead of a constant. |
| `test_previous_backup.py` | Restored | No test completed an update that an earlier release had begun. A new one does so for 0.4.0. The deleted case of import markers needs three releases, and passed once. |
| `test_rolling_replacement.py`, `PeerVersionTest`, the tests and scripts with a running 0.3.0 | Follows the manual | Mixed fleets no longer exist. `test_fencing.py` and `UpgradeTest` require the fence. |
| `pool-v1` to `pool-v3` | Replaced | The archives of the four releases have the same kinds of objects and more checks. The old archives passed their old test on 8005c5ba, with the new flags of the erasure. |
| Damage: a listed loss needs no discard after a takeover | As strict | It then requires every acknowledged part and removal, and that no repair has bound the shard first. See [the bug](bugs/damage_oracle_rejects_takeover_from_memory.md). |
| Damage: a repair may delete lists of losses, and keys under `probe/` are not damaged | Follows the manual | Each discard must be in a stored list. |
| `divides_transactions` in the damage scenario and the repair tests | As strict | It selects the earlier behavior. `DividesNoTransactionWithoutItsOwnOption` covers the default. The divided transaction remains an expected failure as a script. |
| The transaction oracle's `IsRefusedAsUnwritten` | Stricter | It excuses only sources that were not checked before. Several sources are now checked at the commit. |
| The home of an outcome | Follows the manual | It may be empty if the outcome is aborted or lacks evidence. |
| The gateway's "committed twice" | As strict | It exempts unconditional writes without an id, which only the new workload sends. |
| `double_zonal_outage`, the `zonal` fault run, `ZonalTest`, the simulator's nodes | Follows the manual | The earlier limits and assertions remain with `zonal-fallback`. The default has further cases. |
| `dollars` without 5xx replies | As strict | No scenario with a limit on it injects a fault. No existing limit or mark of a scenario changed. |
| `ReceiptTest`, 5 segments instead of 2 | Follows the manual | The count is still exact (S98). |
| `test_abandoned_mutation_gets_no_response` | Follows the manual | It accepts only the nine bytes that precede the status. |
| The routes that a reader may not use | Follows the manual | Views are exempt, and have their own test. Another scope still gets 403. |
| New flags of erasures, imports and backups in tests and scripts | Follows the manual | The assertions remain. |
| `.ci/run` | As strict | It runs the same six stages side by side, and fails if any does. |
| clang-tidy on concatenated sources | As strict | `.clang-tidy` is unchanged, and every source is still part of a main file. |
| Mutants that quote moved code, `zonal_slot.pml` | As strict | They break the same rules. None was removed. |
| Eight scenarios of split tables have `--split-load 1500` | Follows the manual | That was the default. Their limits remain, and each now requires a split. See below. |
| `ShardPolicyTest` | As strict | Its tests moved, with the same assertions for a fixed `split-load`. |
| `target_many_writers` runs 11 s instead of 16 s | No check was lost | It is new in this release, and had no `met` mark. |
| The history checker skips copies of several sources beside older nodes | Follows the manual | Those releases lack S100. |
| The simulator and the history checker pass `allow_empty` to a restore whose expected state has no part | Follows the manual | Such a restore of a prefix now fails in every interface. |

Six of the eight scenarios also ran with seed 1 and `--split-load 0`. All met their limits of recovery and of absolute latency, two with exactly the permitted 3 s.
Only `one_table_burst` split its table, so the ratios between shards did not apply. No scenario kills a leader during a split that the default policy has started.

| Change | Verdict | Reason |
|---|---|---|
| `KnownBugSealReplacesASegmentIfTheStoreTurnsUnsafeAfterItsCheck` must now pass, under a new name | Stricter | S131. A new expected failure shows the concurrent case. |
| The drain test accepts no probe key, and the garbage check only one of a running verifier | Stricter | A retirement deletes the key. |

## Erased epochs

| Change | Verdict | Reason |
|---|---|---|
| `ErasureSummaryTest` and `ErasureProgressTest` no longer test partial reports | Replaced | Those are gone. The new cases test two cuts, an unfolded log and a sealed tail, and the simulator checks S123 at every change. |
| `PauseStopsTheRepackOfUnconfirmedObjects` and the script `paused_collector_repacks_unconfirmed_objects` are deleted | Replaced | That repack is gone. `PauseStopsTheRepackOfARequest` tests the pause, and that the repack follows its end. |
| The mutant `erasure_ignores_pending_entries` is deleted | Replaced | Six mutants cover the new rules. |
| `CatalogRunTest` does not unload its table | Equal | A table with runs could not be unloaded before, and unloaded shards are not joined. |
| `sim/operation_id_scenario.cc` closes the claim lease in `ReleaseShard`, loses claims, and rejects `aborted` without an abort; `id_claims.pml` checks the same | Stricter; not reviewed | S139, S140. The pattern of the mutant `release_drops_inherited_lease` follows the code. |
| `sim/transaction_oracle.cc` ignores the mutations of properties; `sim/load/ledger.cc` tracks them | As strict; not reviewed | Only `deed-sim --engine` sends them, and it has its own oracle. |
| The workloads `guarded_inserts.json` and `partitioned_table.json` set `uses_properties` for a time | Restored | The variants with a shard key are further cases with their own names. |
| `TellsSlowFromBusyAndIgnoresOnePause` varies the duration of fixed work instead of the rate of operations | Follows the design | An unchanged rate on a fast core was the false degradation of a successor, and must now count as busy. |
| `BusyLogsMergeAndReadersLearnTheRoutesByGossip` expects no merge until 1 s before `min_uncongested_duration`, instead of 5 s | As strict | That duration is now 5 s. The merge must follow it within 15 s, as before. |

## Errors that the history checker permits

| Change | Verdict | Reason |
|---|---|---|
| A report of damage must name an object that was missing during the call, or at most 1 s before it | Stricter | Any such report passed in a run with `missing_object`. |
| A fenced node may only name the format version, or reject a continuation token of the new release | Stricter | Any error of that node passed. The Python client's errors now pass only while an older node runs. |
| Only a node with a wrong clock may reject `time_ms` | Stricter | Any node could. Runs with `clock` now also check FEED5 and restores, those by time with 2 s of tolerance. |
| The row workload reports an `expired` within the retention period or the lease | Stricter | It accepted each one. |
| Outcomes of operations that began beside an older node are compared without `sequence` | Equal | 0.4.0 does not return that field. |
| No restore with `allow_empty` is sent while an older node runs | Equal | 0.4.0 rejects that field, which failed the upgrade mode. |
| Without evidence, a wait or an abort of an aligned id outside its home must return an empty `namespace` | Replaced | It had to return the home, which that namespace cannot know. The manual now says so. |

## Catalog runs

| Change | Verdict | Reason |
|---|---|---|
| `ScannedSnapshotEndsWithTheNamesThatChangedDuringTheScan`, `TermThatBeganPartialIsUnloadedOnlyAfterItsSnapshot` and `TheRootAndTheChildrenOfAPartlySplitNamespaceIssueDisjointIndexes` are deleted, with seven mutants and one mutant of `unloading.pml` | Weaker for old data | Their mechanisms are deleted. No seed now has a continuation or a mixed generation, which format 3 may have stored. `AnIncompleteJoinOfFormat3IsFinished` covers the latter. |
| `SuccessorCommitsBeforeItHasReadAllParts` counts the reads of runs | Equal | It counted those of a partial leader. |
| The two other tests of splits in steps use runs, and the large table must be joined again | Equal | They keep their limit on the latency. Joins have no size limit now. |
| The view oracle accepts a reference in another shard, for a part that has left in a run | Equal | That shard retains it (S117). Two mutants check this. |
| `property_test` draws the mutation types below `CONDITIONAL_DROP` | Equal | These are the same types as before the new ones were added. |
| `StandingTransitDelayHalvesTheCredits` and `NetworkDelayTest.RisesOnlyWithSeveralSlowPeersAndFades` are deleted | Their mechanisms are deleted | See [flow-control.md](flow-control.md). |
| `RepeatBudgetTest` and `RetryBudgetTest` are now `LinkMonitorTest` and `RedundancyBudgetTest` | Equal | They apply the same limits to the classes that replace those budgets. |
| `HedgedProofCombinesTheRepliesOfItsRounds` is now `ProofCombinesTheRepliesOfLaterRounds` | Equal, not reviewed yet | Proofs are no longer hedged, so a second read starts the second round. The assertions are the same. |
| No test passes `allow_empty` to a restore, and the client's restore of an empty prefix must succeed | Follows the manual | That is the behavior of 0.4.0 again. The history checker sends these restores beside an older node too. |
| `test_backup.py` and the backup scenario complete an update with `deed recover --keep-backup` instead of the manual's shell loop | Follows the manual | The loop is gone from the manual. The reproductions still run it. A refusal is now asserted instead of ignored. |
| The backup scenario's parts have up to three files, and share some with other parts | Stricter | It reaches the reuse of files. Its last step is a whole recovery beside a run. |
| `ASlowNetworkEndsTheLeasesWithoutAFence` allows one fence for each move | Restored; not reviewed | Its shards now move to their only writer in a warm-up of 60 s, and it then permits no move and no fence. If they stay where the split put them, some claims remain early. See [the repairs](test-review-fleet-and-features.md#repairs). |
| `PathMonitorTest` and `NetworkDelayTest` are now cases of `LinkMonitorTest`, and `SurgeDetectorTest` is deleted | Equal; deleted with its mechanism | A path is congested from half a base latency for 1 s, instead of from 20 ms for 5 s. See [cpu-shortage.md](cpu-shortage.md). |
| `shutdown_s` of `idle_namespaces` and `recovery_s` of `limited_links_paused_shard_leader` are marked as missed again | As before 9b72c90b | That commit made them limits after three seeds. Unrelated commits then showed that they hold only in most seeds. |
| `permitted_errors.py` also judges the code of an error | Stricter | A format version needs `unsupported_format`, an aligned id `invalid_argument`, and a missing object `corrupt`. The `store_error` of an outcome and the gateway's `InternalError` stand for the first and the last. |
| `tables.pml` binds the marker of a deletion with its decision. Its mutant `MARKER_IS_DROPPED` becomes `MARKER_OUTLASTS_DELETION`, and `deletion_not_announced` has moved to the planner. | Stricter | A marker must now exist exactly while its namespace is deleted. No mutation can remove one. |
| `rename_of_large_table_times_out.py` sends `rename_namespace` | Replaced | It follows the manual, with the same 600,000 parts and the same timeout. It no longer covers a snapshot of that size. |
| `burst`, `burst_on_limited_links` and `store_outage_on_limited_links` compare their p99 after the fault with that of a run without it, instead of bounding `recovery_s` | Weaker targets, but they are limits, and the old ones were marked as missed | `recovery_s` compared each window of 1,000 calls with a baseline of 600, so it was infinite by chance, even without a fault. The limit after an outage is 2.5 times the control's p99, and 1.25 is marked as missed. All three now also limit the p99 of their last 20 s to 1.25 times the control's, which is not reviewed. On limited links, the 10 s between the two periods have no limit. |
| `BacklogLimitTest` is deleted | Deleted with its mechanism | `LargeBackgroundPacksTakeTurnsOnABusyLink` tests the replacement. |
| `test_http_returns_one_entry_for_each_transaction` also expects `principal` and `commit_time_ms` | Stricter | The feed has these fields now. |
| `test_rolling_restart_under_the_benchmark_fences_no_leader` turns off the log of slow requests | Equal | It still requires an empty log. A request of over a second was no failure before either. |
| The model of `CatalogPropertyTest` has sequences, and a snapshot raises its version indexes above them | Stricter | It follows S151, and also compares the sequences. |
| `test_container.py` also resolves `resourceFieldRef` | Equal | The manifest passes its memory limit to the node. |
| `operation_id_scenario.cc` skips `CloseClaimLease` in half of its releases | Stricter | It again requests the unloader's kind of release. |
| `test_segment_before_a_seal_is_discarded_only_on_request` restarts the node after the deletion | Equal, with a new test | `test_segment_before_a_seal_is_deleted_under_a_running_node` has the earlier case. That node has the records, so it must resolve the exact version, and report the files as corrupt. |
| `LoopbackCluster` and `large_file.py` give the emulator more threads | Another benchmark | One thread limited a large publish to 0.7 GB/s. Other users keep one thread. |
| `NewLeaderGetsOneRequestAtATimeOnlyAfterAnOutage` records a grant instead of a success | Equal | The window now takes the time of its last grant for that of the last success. |
| `KnownBugClockThatIsAheadWakesANamespaceInEveryPass` must pass | Stricter | The bug is fixed. |
| The load simulator's client gets no response from a process that is killed before it has sent it | Equal | Such a response made a read start while all nodes were dead, which then counted as a failed call. |
| `report_collapse` bounds the p99 from 60 s after the fault, and no longer accepts a backlog that drains | Stricter | |
| `claim_witness.pml` reserves no id after the lease is closed; the mutants `intent_times_out`, `reserved_version_reused`, `id_replaced_after_retry` and `own_claim_reported_as_abort` have new patterns | Equal | They follow the code. The model keeps its property and its four mutants. |
| `views_starve_writes` must pass | Stricter | The bug is fixed. |
| The history checker permits an expired feed, and the refusal of S145 for a state whose properties nothing retains, in a table that was renamed or exchanged. Its model skips the versions of properties in an outcome. | Not reviewed | Only `--exchange-weight`, which is new and off by default, reaches these cases. `docs/tables.md` permits both errors. |
| `deed bench` stages at most 2,048 uploads for each node and generator thread, and deletes those that it abandons | Restored for the reproduction; not reviewed | `abandoned_uploads_block_node.py` turns off both, fails, and is an expected failure again. Other fault runs keep the easier load. See [the repairs](test-review-fleet-and-features.md#repairs). |
| `modeled_writer.py` ignores the parts of an outcome that have no name | Restored; not reviewed | It now does so only in a transaction that renames or exchanges namespaces, where they are the versions of properties. |
| Half of the backup scenario's random starts are shared or following runs | Stricter | Sole runs keep their check. The others must have all that precedes the `earliest_instant` of their report. |
| `sim/settings.cc` scales the flow constants in half of its tunings, instead of varying `max_transit_delay` | Replaced with its mechanism | That setting is gone. |
| The mutants `edit_survives_split`, `edit_during_split` and `snapshot_of_unwritten_namespace` have new patterns | Equal | They follow the code. |
| Seven existing load targets become limits | Stricter | Their scenarios have the same options. |
| Seven scripts are no longer expected to fail, and five new ones are | No check is lost, except as stated above | `known_bugs.toml` names the five. |

## Wide parts and snapshots on a small node

| Change | Strictness | Reason |
|---|---|---|
| `small_node_accepts_part_that_it_cannot_read.py` continues after a 413 | Stricter | It publishes the largest accepted part, and must resolve and read it. |
| `snapshot_exceeds_memory_limit.py` starts with a split table | Stricter | That must accept a small snapshot and refuse a large one. The earlier workload and limit follow unchanged. |
| `id_races.py` ignores `sequence` if a reply began while a node of 0.4.0 ran | Follows the manual | That release returns none, so an upgrade run reported two false violations. `operations.py` has the same rule. |
| The planted fault `view_lacks_part` skips the revisions of restores | As strict | It went undetected once. A time may select one of several states, so the shortened listing was probably right. |
| `UndoOfARemovalBindsNoSourceOfALaterMerge`, `UndoOfAPermanentDropOfAPrefixNeedsThatPrefix` and `test_undo_of_a_merge_binds_its_sources_only_without_its_output` expect a refusal, and then restore with `restart` | Follows the manual | They restored a removed part beside a newer one, which [may be its merged form](bugs/restore_misses_merge_of_two_transactions.md). The message no longer names the successor. |

## Reproductions before 0.5.0

[release-checks.md](release-checks.md) has the runs. These rows are by the author of the changes.

| Change | Strictness | Reason |
|---|---|---|
| Four scripts of clocks split their table with `spread_namespace` | Stricter | The burst of `split_namespace` made logs merge during the trigger. Each node must now lead a shard, so a script cannot pass with one clock. The split gets about 35 publishes a second, and the checks are unchanged. |
| `gateway_try_executes_after_other_receipt_expires.py` writes 20 objects before the first job | As strict | Its first receipt then gets a run of its own, and no longer expires with those of the second job. |
| `repair_leaves_stale_shard_map.py` passes `--divide-transactions` | As strict | A discard in a split namespace needs that flag. |
| `repair_lists_loss_for_retired_log.py` lists `registrations/` | As strict | A key under `probe/` now has the log's id too. |
| `gateway_etag_fails_java_sdk` is skipped without `AWS_JAVA_SDK_CLASSPATH` | No check is lost | Its set-up always failed there, since `./run` installs no SDK. `test_the_sdk_for_java_is_told_that_an_etag_is_no_md5` runs in CI. |
| Four scripts find 0.3.0 in `build/format-3-release`, and two of them leave `needs_idle_machine` | As strict | Their set-up always failed under `./run`. |
| `backup_worker_without_source_stalls_runs.py` has the latency of S3, and slow listings for its leader | Stricter | The worker often joined too late to get a task, so the script passed with the bug. The limit is unchanged. |

## The simulator's oracles and mutants before the release

| Change | Strictness | Reason |
|---|---|---|
| The listing oracle accepts an expired revision once parts have left a shard in a run, after the listing began and a retention period ago | Follows S117; not reviewed | [The oracle was wrong](bugs/listing_oracle_ignores_former_runs.md). |
| The erasure oracle repeats a call that has timed out while the collector's backlog shrank | Weaker for seeds with a backlog; not reviewed | [The oracle was wrong](bugs/erasure_oracle_ignores_backlog.md). The last call has all earlier checks. |
| `retransmission_with_new_id`, `read_during_release`, `window_in_id_ignored` and `fallback_without_permission` have new edits | Equal; not reviewed | A mutant may now edit only function bodies. They break the same rules. |
| The mutation check runs only the failing seed without the mutant, instead of all seeds up to it | Equal; not reviewed | Only that seed decides the verdict. |
| Some mutants name a unit test that must fail, instead of having to be caught by the simulator | Weaker for the simulator; not reviewed | [The journal](mutation-check.md#mutants-that-a-unit-test-catches) lists them. Two of them were declared redundant before. |
| `edit_survives_transfer`, `edit_survives_split`, `unfinished_record_applied` and `erasure_skips_segments` have further edits | Another mutant; not reviewed | They also remove the product's second defense, so that an oracle has to notice. |
| About 3.5% of the seeds have a focus on merges, and 30% of the backup seeds kill one more run | Stricter, but those seeds no longer have their drawn faults; not reviewed | The oracle also checks S45 and S147 in each record. |
| `NewestGoesFirstOnlyInALongQueue` checks a flow's delay instead of its standing delay, and `SlowLargeWritesShowCongestion...` no longer checks `EstimateQueueDelay` | Weaker; not reviewed | [Both mechanisms are deleted](flow-control.md#third-pass). |
| `PayloadPathTest` and 30% of the simulator's seeds force packs through the thresholds instead of `min_path_state` | Equal for the test. Those seeds now have a busy link, so they merge no logs; not reviewed | The switch is deleted. |
| The load simulator gives a log 256 connections of its own instead of a share of 128 | Another model; not reviewed | [It follows the S3 client](bugs/short_outage_blocks_busy_log.md). The new scenario fails with 128 of its own. |
| `ASlowNetworkCausesNoFence` has a new name, and also requires that the leases end | Stricter | [The bug is fixed](bugs/claims_stay_early_on_slow_network.md). |
| The mutant `copy_of_unproven_carrier` has another anchor | Equal; not reviewed | The line is gone. |

## The checks that 0.5.0 had weakened, in 0.6.0

| Check | State |
|---|---|
| `deed bench` bounds and deletes its uploads | Restored. The workload of the fault runs turns off both. |
| `ASlowNetworkEndsTheLeasesWithoutAFence` | Deleted with [the claim lease](bugs/known_k13_restored_witness_misses_reused_id.md). |
| `recovery_s` of bursts and outages | Replaced by two enforced ratios, after [a review](test-review-fleet-and-features.md#repairs). The old targets were never enforced. After an outage the limit is 2.5, which seeds 2 and 3 missed at 0.5.0. |
| Retries of the multipart calls of 0.2 | One script, `multipart_retry_fails_after_upgrade`, is restored as an expected failure. They get 400, which is a known issue. |
| The history checker spares a log's last 20 segments | Not restored, while lost last segments are a known issue. |
| The history checker's expired feeds and unnamed parts | Kept. They apply only to transfers, for which the manual permits them. A missing `sequence` passes only beside 0.4.0. |
| `view_lacks_part` skips restores | Kept. A time selects one of several states, so that planted fault need not be one. |
| The load check excuses a missing catalog run | Restored. That very run must have been released during the load. |
| The damage oracle after a takeover, a view's reference in another shard, and gateway writes without an id | Kept. The first requires all parts instead, the second follows S117, and the third is a known issue. |
| Continuations and mixed generations of format 3 | Not restored in the simulator, since no code writes them. Sample pools test them. |
| The snapshot of 600,000 parts | Restored as `snapshot_of_large_table_times_out`. |
| Scenarios with `--split-load 1500` | Kept. They have their original options and limits, and further scenarios have the default. `default_split_killed_during_split` still misses its 5 s. |
| `shutdown_s` of `idle_namespaces` | Restored. Seeds 1 to 15 take 1.44 to 1.91 s on 49941c5c, and the limit is 2 s. |
| `recovery_s` of `limited_links_paused_shard_leader` | Not restored. Of seeds 1 to 15, seed 6 does not recover within the run. The others take at most 2 s. |
| `target_many_writers` | Restored. It runs 16 s again. |
| `./run mutants` | See [the run on 0.6.0](mutation-check.md#the-run-on-060). |
| CI omits the fixed reproductions and the upgrade tests | Still so, and the expected failures are not strict. On 6b1a7d9c, 542 of those scripts passed in 23 minutes. One lacked Ceph, one the Java SDK, and one the path of 0.4.0, which is repaired. |

Of the tests that failed with some seeds, `key_write_limit`, `target_guarded_inserts`, `starved_machine` and `throttled_bucket_settled` pass seeds 2 to 8 on 6b1a7d9c.
That holds only for that commit: on 49941c5c, seeds 4 and 5 of `key_write_limit` take 3.7 and 3.9 s, and miss its limit of 3 s.
The slow store path is [traced](bugs/slow_witness_ends_degradation.md).

The differential test of DuckDB failed in about 1 of 200 new seeds, because DuckDB's own table [changes the sign of a zero](bugs/duckdb_differential_test_differs_in_sign_of_zero.md) in a checkpoint, which the reference now avoids. Its generator no longer draws the nested defaults that a pool refuses.

## Changed with the later fixes of 0.6.0

Four model-run testers who wrote none of these changes have checked them. They found the other changed tests as strict or stricter.

| Change | Verdict |
|---|---|
| The p99 marks of three zonal scenarios, `brownout` and `throttled_bucket_settled` are `missed` | Weaker. They are costs of [the zonal default](../docs/zonal-logs.md) and of [the fence object](bugs/unsafe_store_reopens_sealed_log.md). Looser limits are enforced. |
| `settled_read_limit_ratio` of `throttled_bucket_settled`: 1.1 is `missed`, and 1.15 is enforced | Weaker. It measures request cost, and not pure speed. |
| `BusyLogsMergeAndReadersLearnTheRoutesByGossip` waits 26 s instead of 20 | Looser, but justified: 60 seeds merge after 8 to 25 s. |
| `known_k47_busy_log_stalls_after_short_outage` is no longer an expected failure | It passes, since it has always tolerated 2 timeouts in 5 outages. `busy_log_stalls_after_long_outage` is the expected failure of the remaining stall. |
| A drop no longer has to release former runs in the tests of hidden parts | Follows [the fix](bugs/undone_drop_forgets_hidden_parts.md). |
| The history checker's `--zonal` and some scenarios of the simulator | They now cover only the default, `zonal-fallback`. |
| The mutant `copy_does_not_raise_index` names a unit test | Weaker for the simulator. |
| The DuckDB generator omits some nested defaults | Slightly weaker. A pool refuses them. |

## Changed with the last fixes of 0.6.0

| Change | Verdict |
|---|---|
| `stored_bytes_ratio` of `reclaim_churn`: 1.5 is `missed`, and 2 is enforced | Weaker. It measures how fast garbage is deleted, and is a cost of [asking all witnesses](bugs/sealer_omits_sole_witness.md). The limit on pauses of the deletions is unchanged. |
| `later_prefix_gets_other_sequence_offset` and `first_import_after_exchange_duplicates_rows` accept a refusal | Both check its remedy. The first is weaker, since it then checks the order only in an empty table. |
| `IdleNamespacesShareOnePackAndOneSegmentForEachStep` takes a later id timestamp | Narrower. It has the same limits, but does not bound the segments of [late receipts](bugs/slow_client_clock_shortens_receipt_retention.md). |
| `test_gateway_late_retries.py` waits for the expiry of a probe's receipt | As strict |
| The mutant `head_read_precedes_write` also removes the read of the fence | Easier to catch. That read had hidden the mutant from its test. |
| The mutant `trace_ignores_decided_transfer` names a unit test | Weaker for the simulator |
| DuckDB's `test_other_columns_are_refused` | Weaker, since the general refusal of mixed tables of 0.5 satisfies it. A new test has four of its six cases. |
| DuckDB's `use_relations` no longer reuses an earlier relation | Slightly weaker |
| The reference of the differential test avoids checkpoints, which change the sign of a zero | As strict |
| `duckdb_temporary_index_fails_after_pool_commit` accepts `deed_committed` | Follows the manual, which has this exception to "a failed commit has no effect". |

Model-run testers who wrote none of these changes gave the verdicts, mostly by reading.

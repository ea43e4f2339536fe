# Review of the changed tests before 0.5.0

A second model, which wrote none of the changes, read every change to an existing check in `tests`, `sim`, `model` and `bench/workloads` since 5868c0e5.
The last commit reviewed is fea09dd7. Nothing was built or run, so each verdict rests on the diff, the product's code and the runs that the journal records.
"Listed" says whether [weakened-tests.md](weakened-tests.md) had the change at that commit. New tests are not covered.

## Weaker

| Change | Verdict | Listed | Reason | Smallest repair |
|---|---|---|---|---|
| The erasure oracle repeats a call that has timed out behind a shrinking backlog | **Weaker** | Yes | The repetition is sound and bounded. But each call computes its objects and retained parts again. An object that the first call has emptied is no longer referenced, so S35 is not checked for it when the last call returns. Any error near the deadline also counts as a timeout. | Keep the sets of the first call across the repetitions, and require the status code of a timeout. |
| 29 mutants name a unit test instead of having to fail in the simulator | **Weaker** | Yes | Each rule keeps a failing test. But most had about 60 seeds of the 100,000 allowed, and the simulator once caught at least six: `round_ignores_registrations`, `marker_term_ignored`, `repair_overwrites_changed_binding`, `view_at_invalid_cut`, `unfinished_checkpoint_drops_holds` and `retention_ignores_clock_skew`. A loss of those oracles would now go unnoticed. | Replace `unit_test` with `simulator_options` for these six. |
| 30% of the seeds force packs through thresholds instead of `min_path_state` | **Weaker** | Yes | Their links are now always busy, so they merge no logs and overlap no relocations. Their paths are no longer congested, so congestion sets no `bypasses_leader`. | Force packs in half as many seeds, and give some of those the congested settings of `PayloadPathTest`. |
| `restore_expires_after_shard_move.py` uses `spread_namespace` | **Weaker** | As stricter | It failed in 3 of 13 runs, and in none with 0.4.0, when one node had taken all shards. Its load was then lowered to avoid that merge. The manual permits `expired` after a change of all leaders, but default settings now cause one. The new script has not been shown to fail with the original bug. | Keep the old set-up as a second script, under a known issue, that requires the right state or 410. |
| `headroom.json` has parts of 1 KiB and a lifetime of 10 s | **Weaker** | No | The median was 10 KiB and the p99 256 KiB, and merge outputs stayed. `bench/README.md` states the new values, but earlier figures under this name are not comparable. | Restore the file, and give the new workload another name. |
| `--cold-start` includes the new `max_merge_delay` of 12 s | **Weaker** timing | No | It follows the product's default. But logs now merge 5 to 17 s after the start instead of at 5 s, so `target_brownout` and other short scenarios measure fewer merged logs, and only some of the moves. The new `merging_logs` covers the moves without a fault. | Add a copy of `target_brownout` with `--warmup 20`. |

## As strict or stricter

| Change | Verdict | Listed | Reason |
|---|---|---|---|
| The listing oracle accepts an expiry after parts have left a shard in a run | As strict as S117 | Yes | The move must follow the start of the listing, and be a retention period old. A new unit test covers both sides of the period. |
| The run oracle checks S45 and S147; S115 uses `IsResharding` | Stricter | Yes | The condition of S115 is the same. |
| About 3.5% of the seeds have a focus on merges | As strict | Yes | These seeds lose their drawn faults, but catch three more mutants. The added draw shifts other seeds; the tests run ranges of seeds. |
| 30% of the backup seeds kill one more run | Stricter | Yes | All earlier steps follow. |
| Odd seeds also run the race scenarios; `deed-sim` has new flags and traces | Stricter | No | The main scenario still runs for every seed. |
| The simulator draws `max_merge_delay`, and scales the new flow constants | As strict | No | The delay is at most 1 s. The constant that it no longer scales is deleted. |
| The load simulator gives a log 256 connections | As strict | Yes | It equals `kLogConnectionCount` of the S3 client. |
| The load simulator has `--store-mib`, and no merge delay without `--cold-start` | As strict | No | The defaults keep the earlier behavior. |
| `reclaim_churn` (two targets) and `limited_links_lost_zone` become `met` | Stricter | No | Limits, options and seeds are unchanged. No target went from `met` to `missed`. |
| Four scenarios get a further target; three of those are `missed` | Stricter | No | All earlier targets remain. |
| A comment says that seeds 2 and 3 miss `recovered_p99_ms/control <= 2.5` | As strict | No | The check is unchanged, but its mark `met` does not hold for five seeds. |
| `model/log.pml` lets a planned move load after its binding | As strict | No | The earlier assertion remains for a complete load. A late load is checked unless the log is sealed, and a sealed log commits nothing. |
| 229 mutants select a scenario or features | As strict | No | A check of the simulator must still fail. This includes the two redundant mutants, whose 2,000 seeds now run only the scenario of their rule. |
| All mutants share one program, and only the failing seed runs without the mutant | As strict | Yes | That seed alone decides the verdict. No mutant was deleted. |
| `concurrent_corrections` and `claim_kept_in_new_generation` name a unit test | Stricter | Yes | They were declared redundant. |
| `retransmission_with_new_id`, `read_during_release`, `window_in_id_ignored`, `fallback_without_permission` | As strict | Yes | The edits move into function bodies, and have the same effect. |
| `copy_of_unproven_carrier` and `binding_without_seal` have other anchors | As strict | Only the first | They follow changed lines. |
| `edit_survives_transfer`, `edit_survives_split` and `unfinished_record_applied` also remove an assertion | Stricter | Yes | An oracle must now detect the damage, where a crash sufficed. |
| `erasure_skips_segments` also edits the verification | As strict | Yes | The first edit alone no longer violated S35, since S123 moves the parts. |
| `test_mutants.py` | Stricter | No | It also checks the switches, the ids, and the journal's entry for each unit test. |
| `NewestGoesFirstOnlyInALongQueue` checks the delay | As strict | As weaker | The order is still asserted. The queue's flag is deleted, and `StandingDelayTest` remains. |
| `SlowLargeWritesShowCongestion...` omits `EstimateQueueDelay` | As strict | As weaker | The function is deleted. All three assertions on the link's state remain. |
| `PayloadPathTest` reaches its states through the link monitor | As strict | Yes | No assertion changed. |
| `ASlowNetworkEndsTheLeasesWithoutAFence` | Stricter | Yes | It has two more assertions. |
| `ThrottledKeyRangeDelaysNoOther`, `TheFirstShardRunsOnlyAProposalOfItsGeneration`, `run_slow_workers` | As strict | No | These follow a renamed function, or share a helper. |
| Three tests of an undo expect a refusal, and then use `restart` | Stricter | Yes | The product refuses more possible duplicates. The final listings are still checked. |
| The history checker has TLS and more faults | Stricter | No | The default faults and the checks are unchanged. |
| Three scripts of clocks use `spread_namespace` | Stricter | Yes | Their bugs need several leaders. Two fail with 0.3.0; `slow_store_clock_breaks_restore_before` has not been shown to fail. |
| `gateway_try_executes_after_other_receipt_expires.py` writes 20 more objects | As strict | Yes | It still shows its bug with 0.3.0. |
| `repair_leaves_stale_shard_map.py`, `repair_lists_loss_for_retired_log.py` | As strict | Yes | Only the set-up follows a new flag and a new key. |
| `expired_aligned_id_is_rejected_outside_home.py` imports the client | As strict | No | It could not start before. |
| `backup_worker_without_source_stalls_runs.py` has slow listings | Stricter | Yes | The faulty worker now gets a task. The limit is still 60 s. |
| `concurrent_snapshots_exceed_memory_limit.py`, `properties_exceed_memory_limit.py`, `_memory.py` | Stricter | No | They also check the outcomes and the schemas, under the same limit. |
| Four scripts find 0.3.0 by default, and two leave `needs_idle_machine` | As strict | Yes | `./run test-reproductions` still runs them. |
| `gateway_etag_fails_java_sdk` is skipped without the SDK | As strict | Yes | It could never run without it. |
| Seven scripts leave the open bugs of `known_bugs.toml` | Stricter | No | Each remains, and must now pass. As fixed bugs, they run in `./run test-reproductions` instead of CI. |
| Six scripts join the open bugs | As strict | No | All are new, so no passing script became an expected failure. |

## Repairs

The erasure oracle now keeps the objects and retained parts of all its calls, and repeats only after `unavailable`. `headroom.json` is restored, and the new workload is `headroom_small_parts.json`.
The other four weaker changes remain.

# The mutation check

## Problem

A simulator that passes a million seeds proves only what it could have detected. Its counters show that a branch ran, not that
a mistake in that branch would have mattered. So each rule is broken on purpose, and the simulator must notice.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| A mutant is a list of exact snippets, matched without regard to whitespace. | Patch files; `#ifdef` in the sources. | A patch fails when any context line changes, and production code has no test hooks. |
| Every mutant is written for one rule. | Generated mutants, such as negated conditions. | Most of those break liveness at once and say nothing about a rule. Not tried. |
| Up to 8 scratch trees build the programs, and then each program runs on all cores. | One tree, and one mutant at a time. | A mutant recompiles one file, which uses one core; a rare mutant needs all cores for its seeds. |
| After a crash the search continues, for up to 30 crashes. | Any failure is a catch. | A `DEED_CHECK` shows that the product notices, not that the simulator would. |

## First run: 16 of 73 survived 3,000 seeds

The seed is the first that failed after the change in that row.

| Survivors | Why | Change | Seeds |
|---|---|---|---|
| `equal_bytes_win`, `unchanged_register_is_lost`, `later_revision_is_conflict` | The layers above tolerate these verdicts. A segment holds its attempt id, a binding its log id, and `UpdateRegister` rereads after a conflict. | `AttemptOracle`: nodes also compete for keys with equal bodies, and each verdict is compared with the applied writes. | 11, 11, 35 |
| `history_overflow_is_conflict` | It needs nine revisions between a write and its read-back. It survived 2,500 seeds with 60 attempts per writer. | 30 to 500 attempts per writer. | 309 |
| `read_during_release`, `earlier_head_read_as_proof`, `earlier_segment_as_proof` | A deposed leader learned of it with its next reply, and a read of the changed name seldom fell in between. | All replies to one node are slow, and every node reads a name as soon as its commit is acknowledged. | 39, 174, 221 |
| `net_count_condemns` | An unsafe condemnation showed only if the deletion hit a bound part. | `MarkerOracle` checks each marker against all earlier and later references. | 7 |
| `stale_pin_commits`, `unwritten_blob_trusted`, `hold_carried_into_new_log` | Few faults outlasted three rounds while the collector stayed healthy. | The collector focus of [simulator.md](simulator.md), and seeds with one kind of long fault and no others. Not measured separately. | 724, 92, 571 |
| `sealed_hold_trusted`, `late_registration` | They survived 2,500 of those seeds too: the collector waits more than a second before it seals, and uploads committed at once. | The fault driver seals a healthy log itself, and staged uploads wait for up to half the run. | 58, 760 |
| `reader_ignores_floor` | It needs a reader of the store whose slot reads alone are delayed until the slots are deleted. | An outage of only those keys, on a read-only node. | 296 |
| `stale_relocation` | The mutant applied only to a part that was replaced between two relocation records. It survived 2,500 more seeds. | The mutant now applies to a removed part too. Here the mutant changed, not the simulator. | 1,000 |
| `copy_without_pin` | Renames soon gather all namespaces under one leader, and a hedged read from the store defeats a delayed reply. | A workload of copies only, with slow binding reads on one node. | 81 |

Two tries at `copy_without_pin` failed: that workload with the usual faults (6,000 seeds), and with all replies slow on
overlapping nodes (4,000 seeds). Traces of the second showed a few dozen commits per seed and almost no slow copy: the faults had
stopped the very progress that the race needs. A focus must slow one step and leave everything else fast.

Only `concurrent_corrections` is declared redundant: a simulated pool has no excess reference, so its corrections are zero.
`FsckTest.TwoRebuildsCorrectAnOvercountOnce` and the model catch it. The nearest others are those of the first two rows, whose wrong verdicts broke no promise in
the seeds that ran; `AttemptOracle` holds `src/attempt` to S1-S3 regardless of what its callers tolerate today.

`claim_kept_in_new_generation` is declared redundant too. It needs a lost claim and a split during one delayed try, which 700 seeds of the id scenario did not reach.
`IdClaimTest.AClaimDoesNotCountInANewGeneration` and the model cover that rule.

`early_grant_after_failed_round` and `round_without_reservation` need a memory snapshot in the middle of a request, which the simulator cannot take. Only `claim_witness.pml` catches them.

## Result

`./run mutants` at commit 0a1a45b caught all 74 mutants, none of them by a crash: 52 by a promise check or the history checker, 17 by a
check of a rule, and 5 because something never settled or was never collected. It took 31 minutes of CPU time on a shared 32-core
machine, with a warm ccache for the unpatched sources. The median first seed was 17, and 56 mutants failed within 100 seeds.

The seed numbers move with every change to the code or to the draws, and a single seed is a poor estimate of a rate.
`read_during_release` first failed at seed 39 in one run and at 6,603 in this one, and `stale_pin_held` at 1,028 and 6,582. These
two are the thinnest coverage: the 4,000 seeds of `./run test` can miss them. The default limit is therefore 100,000 seeds.

A catch can come from a side effect. The first `replaced_version_referenced` was caught because it leaked an `expired` error, and
was rewritten. It then survived 3,000 seeds, until some seeds with remote copies retained replaced versions for 3 s (seed 176).
`delete_from_unnamed_marker` also skips the retention period, which is what the oracle reports.

## Fuzzing

The fuzz targets check the parsers in the same spirit; [bugs.md](bugs.md) has what they found. After those fixes,
`./run fuzz --duration-s 80` ran 15,567,352 inputs under ASan and UBSan on the same shared machine, with no finding.

| Target | Inputs | Edges |
|---|---|---|
| `aws_chunked` | 664,545 | 971 |
| `blocks` | 408,888 | 340 |
| `envelope` | 1,659,080 | 389 |
| `history` | 630,852 | 3779 |
| `http_message` | 728,025 | 1985 |
| `index` | 395,023 | 6386 |
| `keys` | 1,020,058 | 369 |
| `loader` | 24,072 | 6152 |
| `manifest` | 1,387,700 | 2238 |
| `operation_id` | 2,719,513 | 142 |
| `peer_frames` | 440,270 | 870 |
| `peer_request` | 7,665 | 14081 |
| `range_header` | 1,189,050 | 244 |
| `s3_response` | 517,694 | 815 |
| `signature` | 36,601 | 1807 |
| `snapshot` | 1,050,833 | 3733 |
| `tar` | 1,076,680 | 355 |
| `transaction_json` | 986,750 | 2557 |
| `url` | 624,053 | 453 |

`loader` and `peer_request` build a simulated store or cluster for each input, and `signature` an emulator backend, so their
counts are low. The fixed run of `.ci/run` takes 79 s of CPU time, not counting its build.

## Second full run

At commit dd53785, with two more mutants for records that span segments, 75 of 76 were caught within 4,683 seeds.
`checkpoint_within_record` survived 100,000: a step of a large append takes no virtual time, so no checkpoint fell between two
steps. At first only the mutant was changed, to make each step take 20 ms. Now the simulator delays yields
([simulator.md](simulator.md#slow-steps-and-the-rest-of-the-api)), and the mutant has no delay of its own.

## Third full run

At commit f49eb59, all 102 mutants were caught by a checker, within 3,893 seeds; the median first seed was 22. The new ones break the
net deltas and multi-object checkpoints, frozen namespaces, blobs of small files, derived ids and the retention of versions under clock jumps.

| Survivor at first | Seeds that it passed | Change | First failing seed |
|---|---|---|---|
| `unfinished_checkpoint_drops_holds` | 4,000 | Smaller checkpoint objects: 9% of the seeds name an unfinished checkpoint, instead of 0.5%. | 2,178 |
| `retention_ignores_clock_skew`, `retention_ignores_clock_jump` | 6,000 | 2% of the seeds have a long retention, jumps of up to 2 minutes and many reads of old versions. | 930, 3,893 |

[simulator.md](simulator.md#slow-steps-and-the-rest-of-the-api) has three more survivors.

## Fourth full run: 21 of 236 survived 1,500 seeds

At commit 5481c55, each mutant got 1,500 seeds instead of 100,000. A checker caught 212, `concurrent_corrections` survived as declared,
2 did not build and 21 survived. The unpatched tree passed seeds 1 to 1,359; it was not run on the later seeds below.

| Repaired mutant | Defect | First failing seed |
|---|---|---|
| `drop_resets_versions` | It did not build. | 2 |
| `replaced_version_referenced` | It did not build. | 206 |
| `fenced_head_reopened` | It survived, because its edit followed the check of the head's state and changed nothing. | 52 |

Each of the other 20 survivors was linked into the unit tests, and the listed test fails with it. Further seeds caught 9 of them.
**The simulator has not caught the other 11**, so `./run mutants` is not known to pass.

| Survivor | Further seeds | Unit test | New test |
|---|---|---|---|
| `history_overflow_is_conflict` | Not run | `RegisterTest.RevisionOlderThanTheHistoryIsUnresolved` | |
| `carriers_not_checked` | Not run | `SlotTrackerTest.ProvenSegmentTakesEffectOnlyOnceEachCarrierIsChecked` | yes |
| `own_slot_not_checked` | Not run | `RepeatTest.CopyDoesNotCountIfItsSlotHoldsAForeignSegment` | |
| `segments_not_chained` | Not run | `ForkTest.SegmentWithAnotherPredecessorTakesNoEffect` | yes |
| `read_ignores_carriers` | Not run | `SlotTrackerTest.ReadIsProvenOnlyOnceTheOpenSlotAndEachCarrierAreEmpty` | yes |
| `earlier_head_read_as_proof` | Seed 1,769 fails | `SlotTrackerTest.RoundThatStartedBeforeAReadDoesNotProveIt` | yes |
| `stale_pin_commits` | Seed 2,875 fails | `EpochFenceTest.LeaderExecutesNoOperationWithAPinBelowItsMinEpoch` | yes |
| `stale_pin_held` | Seed 3,024 fails | `EpochFenceTest.PinBelowTheMinEpochGivesNoHold` | yes |
| `retention_ignores_clock_skew` | Not run | `RetentionTest.ACorrectionOfBothClocksExpiresNoVersion` | |
| `sealed_hold_trusted` | Passes 6,000 | `EpochFenceTest.LoggedHoldIsNotRenewedAfterASealThatItsNodeHasNotSeen` | yes |
| `late_registration` | Seed 1,757 fails | `EpochFenceTest.FirstMinEpochCoversTheRoundsBeforeTheRegistration` | yes |
| `fork_not_detected` | Not run | `LostRecordsTest.DiscardsBothVersionsOfASlotOfARestoredProcess`, `ForkTest.WriterWithdrawsItsCarrierOfAnotherVersionOfASlot` | the second |
| `round_ignores_registrations` | `--damage` seed 1,477 fails | `EpochFenceTest.RoundFailsIfARollbackOfTheMemberShardsHidesAnOpenLog` | yes |
| `exit_keeps_damaged_checkpoint` | `--damage` seed 1,274 fails | `MaintenanceTest.ClosingNodeRewritesItsCorruptCheckpoint` | yes |
| `runs_selected_once` | Not run | `OutcomeSearchTest.ReadsARunThatWasAddedDuringTheSearch` | |
| `marker_term_ignored` | `--damage` seed 561 fails | `LostRecordsTest.RunningNodeServesATableWhoseShardsHaveAllLostTheirMap` | |
| `view_at_invalid_cut` | Seed 3,304 fails | `ViewTest.ViewHasEachTransactionWholeAlthoughMessagesAreDelayed` | yes |
| `traced_log_not_recorded` | Not run | `FsckTest.ResumedCheckCountsEachLogOnce`, in which the mutant's check never completes | yes |
| `repair_overwrites_changed_binding` | `--damage` seed 10 fails | `RepairConcurrencyTest.PausedRepairKeepsWhatFollowsASecondRepair` | |
| `truncation_loses_stored_spans` | Passes 1,500 with `--damage` | `LostDataTest.TruncatedObjectLosesOnlyThePartsThatItLacks` | |

### Partial reports of an erasure

S35 gained partial reports after that run. At commit 70b02a9, seeds 5, 14 and 176 catch `erasure_skips_segments`,
`erasure_keeps_checkpoint_sections` and `erasure_keeps_retained_parts` (S68).

The new `erasure_ignores_pending_entries` **survives 4,000 seeds**. The likely reason is that the simulator checks an erasure only after
the faults and the clients have ended, when no shard or object moves. Four tests of `ErasureSummaryTest` fail with it, but no
`ErasureTest`, which runs a cluster, does.

`erasure_trusts_any_checksum` survives 400 seeds. At commit 8c574c29, `CoverageMapTest.FindsTheSparseObjectsAmongManyFilledOnesInTwoScans` and
`CoverageMapTest.PassesOfBoundedSizeCoverEachObjectOnce` fail with it.

### Fixes with directed tests

Each of these tests of `TransferTest` fails without its fix.

| Seed that found the bug | Fix | Test |
|---|---|---|
| 303 | dba497bd | `ACompactionWaitsForTheLastStepOfALargeResolution`. It starts the compaction through `RewriteShard`, and not through the timer. |
| 158 | ea5b6f22 | `AnErasureWithoutAnOverrideKeepsTheRevisionsBeforeARename` |
| 1951 | 8c574c29 | `AnErasureThatMissesTheSourceKeepsThePartsOfItsView`. The simulator has not been run with its mutant, `erasure_ends_inherited_view`. |

`leader_ignores_caller_fence` survived 40 seeds of the gateway's simulation, and has a unit test. `write_history_omits_operations` and `fence_of_other_term_is_accepted` have unit tests, since each needs a delayed copy whose fence was current when it was sent. The simulator has not been searched for them.

## Fifth run: all mutants

### Cost

The script rebuilt a scratch tree for each mutant, and gave each of them up to 100,000 seeds of all scenarios. By now a seed takes 0.5 s, a batch of sources 23 s, and an edited header up to 41 batches.

| Build | CPU-minutes for 346 mutants |
|---|---|
| The edited batches, for each mutant | 217, estimated from their number |
| The same with `-O0`, or only the edited source | About half of that. The first slows the seeds, and the second lets the rest of the batch inline the original function. |
| All mutants in one program, behind a run-time switch | 15, measured |

So each edited function now has one more copy of its body for each mutant, and an environment variable selects the mutant. Only four mutants edited something else than a function body, and were rewritten.
The oracles and the tests are not compiled again, so a mutant of an inline function cannot change them. A failure counts only if the same program passes that seed or test without the mutant.

A mutant may also name the scenario, or the drawn features, that can reach it. `--features` only skips the other seeds. A profile of the simulator was flat, except for 9% in a poll of the backup scenario.

### Survivors

At commit 5868c0e5, each mutant first got about 60 seeds that reach it. 71 survived, and 3 only violated an invariant of the product. These changes made the simulator catch the rarest ones:

| Change | Mutants that it catches |
|---|---|
| `--races` deposes a leader with slow replies, or delays a reader, while each commit is read at once. | `read_during_release`, `earlier_head_read_as_proof`, `earlier_segment_as_proof`, `reader_ignores_floor`, `leader_ignores_min_position` |
| It stalls one step of a writer while the source of its bytes is removed and collected. | `stale_pin_commits`, `stale_pin_held`, `old_index_trusted`, `late_registration` |
| Random stalls missed three races in 200 seeds or more, so these have scripted variants. | `unwritten_blob_trusted`, `sealed_hold_trusted`, `run_is_not_held` |
| It pauses a writer of a contended register before its read-back. | `history_overflow_is_conflict` |
| A focus on merges in a split table, with clocks that differ by up to 900 ms. | `deferred_lock_ignores_version`, `deferred_lock_ignores_time`, `feed_leaves_generation_early` |
| The oracle checks S45 and S147 in each record. | `receipt_during_reshard`, `commit_revision_has_provisional_index` |
| The backup scenario kills a run after it has stored its first transaction. | `pending_switch_needs_no_enabling` |
| The mutant also removes the invariant that stopped the leader before its record was written. An oracle then reports the damage. | `edit_survives_transfer`, `edit_survives_split`, `unfinished_record_applied` |
| The mutant also edits the verification of S123, which moved the parts that it had skipped. | `erasure_skips_segments` |

### Mutants that a unit test catches

The check runs the named test for these, and reports them apart from the simulator's. The simulator reaches them rarely or never.

| Why the simulator misses them | Mutants |
|---|---|
| They need a process that is restored from a memory snapshot while its log has a gap and copies. | `carriers_not_checked`, `own_slot_not_checked`, `segments_not_chained`, `read_ignores_carriers`, `fork_not_detected`, `lease_released_without_witness` |
| They need a machine that is paused between two requests for one slot while that slot is collected or its bucket is emptied, or a create or a commit that is delayed across such an event. | `head_read_precedes_write`, `head_read_precedes_slot_reads`, `identity_check_precedes_request`, `identity_check_shares_earlier_read`, `placeholder_counts_as_identity`, `seal_walks_before_fence`, `seal_uses_overlapping_walk`, `writer_ignores_fence_object` |
| The witness and its time limits matter only with an unsafe store or a clone, and a machine that is paused between the read of its head and one write. Each also has a second defense, which its test removes. | `witness_is_used_before_it_is_named`, `checkpoint_is_not_reported`, `witness_of_other_run_counts`, `witness_is_not_called`, `witness_call_precedes_write`, `early_head_read_precedes_batch`, `head_age_ignored`, `store_clock_ignored`, `token_not_revoked`, `revocation_not_repeated`, `revocation_follows_walk`, `missed_witness_not_outlasted`, `deletion_delay_omitted` |
| A zonal writer meets them only if it is paused with its clocks or restored, and a mirror is fenced, lost or reopened between two of its requests. Its poll of the head ends the log in any other seed. | `old_mirror_check_counts`, `two_mirrors_suffice`, `unchecked_answer_needs_no_head`, `missing_mirror_counts`, `first_mirror_revision_counts`, `mirror_fence_object_ignored`, `mirror_fence_object_not_created`, `resent_mirror_revision_is_verified`, `repair_fences_no_mirror` |
| They need one kind of damage of one object in one state, and the damage scenario draws all three. | `seal_proves_no_segment`, `outdated_binding_is_loaded`, `round_ignores_registrations`, `marker_term_ignored`, `repair_overwrites_changed_binding`, `truncation_loses_stored_spans`, `damaged_copy_not_restored` |
| They need an interrupted or a wrong fsck, which is rare in a seed. A simulated pool has no excess reference. | `traced_log_not_recorded`, `trace_ignores_unresolved_split`, `concurrent_corrections` |
| It needs a decided transfer whose intent outlasts all five tries of a trace. | `trace_ignores_decided_transfer` |
| They need an erasure that is killed, misses a leader, or scans more ranges than it can keep. | `erasure_ends_later_views`, `erasure_ends_inherited_view`, `erasure_trusts_any_checksum` |
| They need concurrent restores into one target, or a rare order of the calls for views and properties. | `restore_ignores_its_guard`, `undo_ignores_its_guards`, `restore_checks_its_target_once`, `undo_ignores_restore_history`, `restore_ignores_new_properties`, `view_at_invalid_cut`, `revision_gets_later_properties`, `expiry_uses_stale_entry` |
| The nodes of a seed share one configuration, and the oracles know only its periods. | `leader_applies_own_periods`, `shorter_retention_is_retroactive` |
| All simulated nodes share one schema, so none sends an unknown field. | `unknown_fields_ignored` |
| It needs a slow clock at a commit and a takeover before that part's timer ends, which few seeds combine. | `ttl_counts_from_commit_time` |
| It needs a TTL that is bound between a pause and the store's next reply. A search of `--engine` found none within about five minutes. | `ttl_starts_at_binding` |
| They need two wrong clocks or a stopped wall clock beside a split or a restore, which no scenario combines. | `move_leaves_commit_time_behind`, `position_time_from_one_clock` |
| They need a step that is delayed across a rare event: an unfinished checkpoint, an unloading, an archive of receipts, a split or a clock correction. | `unfinished_checkpoint_raises_epoch`, `unfinished_checkpoint_drops_holds`, `snapshot_replaces_later_marker`, `late_upgrade_raises_marker`, `runs_selected_once`, `claim_kept_in_new_generation`, `retention_ignores_clock_skew` |

The tests of `seal_proves_no_segment`, `snapshot_replaces_later_marker` and `unfinished_checkpoint_raises_epoch` are new.
`concurrent_corrections` and `claim_kept_in_new_generation` are no longer declared redundant. Only `early_grant_after_failed_round` and `round_without_reservation` are, for the reason given above.

### Result

All 347 mutants ran on one build of commit b9dde1a7, in which `release_confirmed_early` was repaired, since it did not compile. None survived.

| Verdict | Mutants |
|---|---|
| A check of the simulator fails | 313 |
| A unit test fails | 31 |
| Only an invariant of the product fails, in the first 30 failing seeds: `split_omits_properties`. A check had caught it at 5868c0e5. | 1 |
| Redundant; 2,000 seeds of `--operation-ids` pass | 2 |

**No single call of `./run mutants` has run to its end.** The first was stopped after 308 mutants and 15 minutes on five cores, because four workers were busy with slow ones. The same program then ran the others:

- `delta_without_drop` had survived 8 CPU-minutes of all scenarios. It now selects `--features=steps`, where seed 2,120 catches it. `VolumeTest.DeferredDropSurvivesInTheDeltaOfACheckpoint` is new, and fails with it too.
- `stream_hides_gap` makes seed 10 loop until the CPU guard ends it. The simulator was started at seed 11, and seed 18 caught the mutant.
- The two redundant mutants now select the scenario of their rule.

The slowest catches were `stale_pin_held` at seed 877 of `--races`, `key_resolved_out_of_order` at seed 557 of `--engine`, `exit_keeps_damaged_checkpoint` at seed 494 of `--damage`, and
`trace_ignores_decided_transfer` at seed 260 of `--transfers`. The product has changed since b9dde1a7, and the mutants have not run on a later commit. They all compile at 77c40201.

Most of the 31 mutants with a unit test had only their first 60 seeds at 5868c0e5, so a longer search may catch them. The fourth run did catch `round_ignores_registrations`, `marker_term_ignored`,
`repair_overwrites_changed_binding` and `view_at_invalid_cut`. The reasons in the table above come from reading the code.

## Changes for 0.6.0: id claims and key locks

The mutants of the claim lease and of S139 went with [that code](bugs/known_k13_restored_witness_misses_reused_id.md). `keys_reserved_in_any_order` names a unit test, because no scenario compares the sequences of two shard keys.

`writer_passes_queued_reader`, `names_wait_for_bulk_lock` and `try_waits_in_earlier_shard` name unit tests, because a deadlock ends at the deadline of its tries, which no oracle counts as a failure.
`snapshot_positions_not_compared` does too, because no scenario has a transaction with two snapshots. `proven_parts_not_compared` would need a deposed leader and a deletion within one wait for a key.

`import_ignores_forgotten_marker`, `import_leaves_decided_offset`, `import_without_notice` and `restart_ignores_claims` name unit tests, because no scenario restarts an import or imports an export.
`staging_needs_no_claim` does too, because the scenario resumes a run at most 2 s after the start of a recovery, which is rarely after its end.

## Changes for 0.7.0: operation ids

The mutants of S110 and `claim_kept_in_new_generation` went with [the claims in the home](home-claims.md). `own_claim_reported_as_abort` names a unit test, because only an earlier release has stored such a claim.
`shard_of_first_name_aborts` does, because the scenario states no wrong first name, and `ambiguous_claim_followed` does, because it needs two uses with different homes and an abort before their execution.
`foreign_sequence_stated_in_one_shard` does, because no scenario states the sequence of a merge.

## The run on 0.6.0

All 363 mutants of 6b1a7d9c ran in one call, with at most 1,500 seeds each, after `require_ignores_version` had been repaired, since it did not compile. A check of the simulator caught 314, a unit test 39, and 2 crashed. Eight survived:

| Mutant | Result |
|---|---|
| `retention_ignores_clock_jump`, `copy_without_pin`, `delta_without_drop` | Caught by seeds 4,770, 3,477 and 21,986, which are within the default limit. |
| `own_slot_not_checked` | The resolver of a failed write found the foreign segment first. The test now delays that write instead. |
| `restore_checks_its_target_once` | A newer check refused the same restore. The test now requires the error of S102. |
| `restore_ignores_its_guard` | Its test passed without the guard. A new one tests the record directly. |
| `copy_does_not_raise_index` | It now names a unit test. The simulator did not catch it in 1,500 seeds of `--engine`. |
| `trace_ignores_decided_transfer` | It survived 1,500 seeds of `--transfers`, although seed 260 caught it at 0.5.0. It now names a unit test, which fails with its edit: both leaders crash between the decision and the other shard's resolution. |

All 370 mutants of 49941c5c ran again with at most 1,500 seeds. The simulator caught 315, a unit test 49, and one crashed. The run of `trace_ignores_decided_transfer` was stopped, and four others survived:

| Mutant | Result on a later commit |
|---|---|
| `members_read_before_raise`, `earlier_tries_not_searched`, `delta_without_drop` | Caught by seeds 2,090, 3,866 and 4,535, which are within the default limit. |
| `head_read_precedes_write` | The read of the fence was a second defense. The mutant now removes it too, and its test fails. |

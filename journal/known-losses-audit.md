# Audit of the losses and wrong answers of 0.4.0

This lists each known loss and wrong answer of 0.4.0, with its fix or the proof that none exists. A *script* is the file in `tests/reproductions` with the name of the linked entry.
The audit ran the 13 scripts that showed these bugs on 0.4.0. It checked that the other named tests exist, and did not revert their fixes again.

Twelve of those scripts pass. The one for Java needs the SDK that its header names. The script for the paused collector can no longer set up its trigger, because erasures have no list of unconfirmed objects now. Its control passes.

## Fixed

| Bug | Fix | Test that fails without it |
|---|---|---|
| A conditional retry executed twice | [It keeps its invocation id](bugs/gateway_conditional_retry_of_rust_sdk_executes_twice.md) | The script, `test_a_conditional_call_executes_once` |
| A paused gateway executed an abandoned request | [A check of the connection, and an abort](bugs/gateway_abandoned_try_without_id_replaces_later_write.md), also in the HTTP API | The script, `AbandonedTryTest` |
| A zonal follower missed a gap | [Further evidence](bugs/zonal_log_ends_at_long_gap.md) | `ZonalGapTest` |
| A process restored from a memory snapshot | [No fallback by default](bugs/known_8a_restored_process_with_fallback.md) | `WaitsForTheBucketsThatHoldTheSegmentOfItsFirstLife` |
| A retry at a gateway of 0.3.0 | [The version gate](version-gate.md), and [the stored receipts](bugs/gateway_rust_retry_executes_twice_across_upgrade.md) | `tests/upgrade/test_fencing.py` |
| Damage seed 771304851 | [The oracle was wrong](bugs/damage_oracle_rejects_takeover_from_memory.md) | `NothingIsDiscardedAfterATakeoverFromACachedLog` |
| Snapshots of one transaction had two instants | [All sources are locked](bugs/snapshots_of_one_transaction_lose_renamed_part.md) | The script, `CopySourceTest` |
| Five bugs of the progress of restores | [A new record](restore-progress.md) | Their five scripts, `RunRestoreRace` |
| One key for two concurrent restores | The same | `OneOfTwoConcurrentRestoresWithOneKeyIsRejected` |
| A restore bound a part beside its merge | [It needs a proof](bugs/restore_misses_merge_of_two_transactions.md) | The script, and seven tests in `tests/node` |
| An import into a recovered backup | [A backup copies the markers](bugs/import_into_recovered_backup_brings_back_merged_parts.md) | The script |
| A repeated import without a record | [It needs `--first-import`](bugs/import_after_upgrade_brings_back_merged_parts.md) | The script |
| A paused collector repacked | [That repack is gone](bugs/paused_collector_repacks_unconfirmed_objects.md) | `PauseStopsTheRepackOfARequest` |
| An abort reported a false home | [It names none](bugs/operation_id_reused_in_unrelated_namespace.md) | `AnAbortBeforeTheClaimsReportsNoHome` |
| The SDK for Java threw after a PUT | [A header disables its comparison](bugs/gateway_etag_fails_java_sdk.md) | The script, `test_the_sdk_for_java_is_told_that_an_etag_is_no_md5` |
| Replies omitted checksums | [They are stored](bugs/gateway_replies_omit_checksums.md) | `tests/e2e/test_gateway_checksums.py` |
| A permanent 400 was retried | It is `misconfigured` | `S3ResponseTest.ClassifiesErrors` |
| `deed zonal status` stopped at an empty page | It continues | `StatusFindsAPendingCleanupAfterAnEmptyPage` |
| Zonal logs discarded a FIPS or dual-stack endpoint | They keep it | `ZonalEndpointKeepsTheVariantOfTheRegionalEndpoint` |
| The bucket checks had gaps | Warnings | `test_risky_transition_is_reported`, `WarnsIfVersioningIsUnreadable` |

The 503 for a retry of pyarrow is a correct refusal, and the README lists it as one.

## Caveats of the manual

| Hidden effect in 0.4.0 | Now | Test |
|---|---|---|
| A backup followed a mistaken drop | It keeps the earlier state | `test_manual_undoes_a_drop_that_the_backup_has_followed` |
| A misspelled selection copied nothing | It needs a flag | `test_prefix_that_matches_no_namespace_needs_a_flag` |
| An empty target reset the progress | It needs `--restart` | `test_emptied_namespace_keeps_its_record`, `EmptyTargetDoesNotResetAnInterruptedRestore` |
| An interrupted undo omitted dropped parts | It fails | `DropOfTheTargetEndsAnInterruptedRestore` |
| An erasure ended every undo | It needs a flag | `test_refused_erasure_keeps_views_and_undo` |
| An erasure succeeded on a versioned bucket | It needs a flag | `test_erasure_needs_an_option_if_the_bucket_may_be_versioned` |
| An erasure kept open uploads and unrecorded objects | It fails, or deletes them | `test_open_uploads_fail_an_erasure`, `DeletesAnUnrecordedBlobThatTheSweepHasPassed` |
| A gateway had a short `receipt-retention` | It does not start | `test_a_gateway_does_not_start_with_a_short_receipt_retention` |
| A continuation token moved to another instant | It fails within `gc-retention` | `test_continuation_token_outlives_its_revision` |
| Delta Lake and Lance have no call ids | A metadata header | `test_a_call_id_in_the_metadata_makes_one_operation_of_all_tries` |
| A restore took a revision of a split table's feed | It fails | `RefusesTheRevisionOfTheFeedOnlyForSeveralShards` |
| A scope granted longer names | Exact names beside prefixes | `test_an_exact_name_grants_no_longer_name` |
| An interrupted repair hid its losses | It announces them first | `InterruptedDiscardTest` |
| Unreadable lifecycle rules passed | It needs an option | `test_denied_lifecycle_rules_need_an_option` |
| Mutations without a key; pages with only `start_after` | Kept by decision. A departure aborts the former, and reads take a `revision`. | `tests/e2e/test_abandoned_writes.py`, `test_http_reads_at_a_revision` |

## Entries that stay in the README

Each has two runs that the deciding node cannot tell apart, and that need opposite actions. Each script is an expected failure, and passes with `--control`.

| Entry | The two runs | Mitigation | Script |
|---|---|---|---|
| [An unsafe store](bugs/known_4_store_turns_unsafe.md) | The leader has crashed, or the store hides its writes | Checks around each takeover (S99), a second walk (S131) | `store_turns_unsafe_during_takeover` |
| [Lost last segments](bugs/known_5_lost_last_segments.md) | The writer crashed before a write, or the store lost it with all evidence | Witnesses (S97, S134), an empty segment (S98) | `lost_last_segments_go_unreported` |
| [A divided transaction](bugs/repair_leaves_transaction_half_applied.md) | The lost records have merged the part, or have not. The lost share also has no copy. | A flag, and copies in `.deed-lost` (S108) | `repair_leaves_transaction_half_applied` |
| [A late gateway write](abandoned-tries.md) | The request was delayed, or a live client has just sent it | The check and the abort (S92), `If-Match` | `gateway_write_behind_proxy_replaces_later_write` |
| [A reused plain UUID](bugs/operation_id_reused_in_unrelated_namespace.md) | The id is new, or another leader has committed it | Aligned ids by default (S111) | `operation_id_reused_in_unrelated_namespace` |

Those proofs are narrower than "no fix exists" in three places.

- The script of the unsafe store shows a case that could be closed, by reading the head after each write and the log after the fence. That adds a GET's latency to every publish, and leaves a proxy that hides writes.
- A plain id can be made unique with a second write. The prototype raised the publish p50 from 80 to 145 ms, and let one token block another's operations.
- A read-only node could ask the witnesses if it had the peer secret, which would also let it write.

The restore beside a merge was once listed here too. Its two runs need opposite actions only if the restore must succeed, and it may refuse. The entries above have no such way out: to refuse would stop every takeover,
every unconditional PUT or every plain id, and the repair already refuses without its flag.

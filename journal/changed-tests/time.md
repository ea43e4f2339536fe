# Tests that changed when timestamps became labels

[The decision](../timestamps.md) removes three capabilities:

- **A.** The exact state of a split namespace at any time or before any operation. It is now a logged cut (S262).
- **B.** `expired` for a time near a clock error. Such a time now selects a state that existed, and reports its time (S261).
- **C.** Commit times that follow the store's clock after a pause of a machine with its clocks, and the correction of the changes before the store's next reply.

## Removed

| Test | Reason | Its bug is now excluded by |
|---|---|---|
| `SplitRestoreTest.HasTheExactStateBeforeEachOperationWithEqualClocks`, `HasTheExactStateWithSlightlyDifferentClocks`, `RefusesWhereDifferentClocksHideTheOrder`, `RefusesTheTimesOfAnErrorThatWasSlewedAway`, `RefusesTheTimesOfAClockThatWasCorrectedSince` | A, B | `SkewedRestoreTest.EachTimeAndOperationSelectsARecentStateThatExisted`, with errors of 0 to 900 ms. No clock orders two shards any more. |
| `ShardMoveRestoreTest.KeepsTheStatesJustBeforeTheMove`, `RefusesAfterAStepOfTheFormerLeadersClock` | A, B | `SplitRestoreTest.KeepsItsStatesAfterAllLeadersHaveChanged`, and `sim/selected_state_check.cc` under takeovers and clock steps |
| The script `slewed_clock_reorders_restore` | A. It required the exact state before each operation. | The same two, and `known_21_restore_reorders_with_clock_error` on real processes |
| `ShardTest.AMergeLocksFirstIfASourceWasRequiredAfterItsTime` | S169 is gone, since no read filters by time. | `AMergeLocksFirstIfASourceHasALaterCommitTime` covers what remains of it. |
| `TtlTest.CommitTimesFollowTheStoreAfterAPauseOfAllClocks` | C. It contradicts `store_clock_step_postdates_last_modified`, which now passes. | `PausedClockTtlTest` shows that the TTL and the restore stay right. |
| `TimelineMoveTest.KeepsPostdatedTimesAfterTheirPositionsAndBesideSmallerErrors` | Postdated ranges are gone. | `CommitTimeTest.SuccessorsOfAPostdatedPartHaveLaterDates`, and the three scripts on postdated objects |
| `TimelineMoveTest.TimesThatTheClockShowedTwiceSelectNoPosition` | B | `TimelineTest.ALaterChangeLowersThePositionTimesButNotTheCommitTimes` |
| The mutants `state_at_a_time_has_later_removals` and `restore_trusts_all_clocks`; the flags `TIME_PRECEDES_CONDITION` and `SUCCESSOR_FORGETS_CONDITIONS` of `combined_prepare.pml` | Their code is gone. | `sim/mutants/timestamps.toml` and `model/timestamps.pml` |

## Changed

| Test | Change | Reason |
|---|---|---|
| The simulator's workload of transfers | It gains a probe of commit times, and its scenario gains clock errors. | S260 |
| The simulator's checks of S69, S91 and S169 | They are replaced by `CheckSelectedState`, which now covers unsplit namespaces too, and by a check of S260 for every change of every name. | A |
| The history checker's `restore_at_time`, `observe_earlier_time` and `restore_before_operation` | The state must have been current at its `state_time_ms`, which must not exceed the requested time. An unsplit table keeps its bound of a second. With clock faults, the state may be earlier by the greatest offset. A state that may precede the writer's last 300 transactions is not compared. | A, B |
| `SplitRestoreTest.KeepsItsStatesAfterAllLeadersHaveChanged`; the scripts `known_21_restore_reorders_with_clock_error` and `restore_expires_after_shard_move` | They accept any prefix of the publishes before the operation. The first bounds its age, the second spreads its publishes over two cuts and requires a state with parts, and the third still accepts no `expired`. | A |
| `SplitRestoreTest.UndoOfAMergeBindsNoSourceBesideItsOutput`, `ARestartWithAnotherRevisionEndsTheEarlierCall`, `ARetryBindsNothingAfterARestartWithAnotherRevision`, `ConcurrentRestoreTest`, `ViewTest.RestoreBeforeAnOperationHasExactlyTheEarlierOnes`; the scripts that call `wait_for_logged_cut` | They wait for a cut before the operation. Their assertions are unchanged. | A |
| The script `restore_before_uses_position_from_before_split` | The state must have the parts that were listed before the split, instead of those before the operation. Its bug selected a state from before them. | A |
| `RetainedStateTest.StateAtAnyTimeHasEachTransactionWhole` | It logs a cut every 300 ms, and samples 4 s instead of 0.4 s. | A |
| `ShardTest.AnIdleNamespacePublishesNoCuts` | It expects one cut of the last changes, and one more if its shards change their leaders. `SplitRestoreTest.TheLastChangeBeforeAnIdlePeriodHasACutWithItsTime` expects no further cut. | A |
| `RetentionTest.ATimeBetweenTwoClocksThatDisagreedSelectsNoState`, now `...NoLaterState`; `TtlTest.TimesAfterAnErrorOfTheStoreClockSelectTheirStates`; `PausedClockTtlTest` | They check the selected parts instead of `expired`. For a commit before the store's first reply, the last one expects the later state. | B, C |
| `TtlTest.An(Un)acknowledgedCommitOfAPausedLeaderKeepsItsTimesAfterACrash`, now `...ItsTtl...`; the scripts `paused_leader_fails_before_correction` and `paused_leader_fails_before_reply` | They no longer check a restore. The check of the TTL is unchanged. | C |
| The script `paused_machine_backdates_commits` | It no longer checks `commit_time_ms`. The checks of the TTL and the restore are unchanged. | C |
| `WallClocksTest.TheClockThatStepsIsIgnored` | A lasting lead of the store is ignored too, and only raises the upper bound. | C |
| The scripts `renamed_postdated_object_returns_not_modified` and `postdated_transfer_returns_not_modified` | The store's clock is wrong from the node's start, since a later step postdates nothing. | Otherwise they would not reach their case. |

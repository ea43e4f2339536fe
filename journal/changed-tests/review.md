# Review of the changed tests of 0.7.0

This compares `tests`, `sim`, `model`, `.ci` and `run` with 0.6.0, and with the other lists in this directory. A model that wrote none of the changes made it, by reading the differences. It ran no mutant and no Spin model.
Each test that a list names as a replacement exists. No limit of a remaining load mark was raised, no mark went from met to missed, and no CI step was removed.

## Weaker, without an equal replacement

| Check | What no longer fails | Verdict |
|---|---|---|
| `sim/selected_state_check.cc`, and the history checker's restores in split tables | A cut of any age. Both require only that the state existed at its reported time. The limit of 25 s is checked by `SkewedRestoreTest` and its neighbors, with no fault but skew and orderly shutdowns. | The exact state is a removed capability, but the documented limit has no check under crashes or partitions. |
| `restore_expires_after_shard_move` | An empty state. Its publishes all follow the last cut, so it checks little more than the status. | Accepted: its bug was the status `expired`. |
| `PausedClockTtlTest/0`, the two `TtlTest.An(Un)acknowledgedCommitOfAPausedLeader...`, and the two scripts `paused_leader_fails_before_*` | A time within a leader's pause selects a **later** state, and `state_time_ms` is too early. 0.6.0 answered `expired`. The first test now expects that state. | A loss of behavior, not only of precision: no test can show that the bug cannot occur, since it occurs. [views.md](../../docs/views.md) states it. |
| `TransferTest.FsckAcceptsAStagedPartWhoseSegmentWasNeverWritten`, now `NoPartIsStagedBeforeItsSegmentIsWritten` | An fsck that reports damage for a staged part without its segment. | The new test shows that this release cannot create that state. But 0.6.0 can have left it, so fsck needs a test with a stored sample. |
| `test_a_false_reply_is_detected[other_outcome]` | A checker that misses a false **first** outcome. The one run that detected nothing was not traced. | The plant was narrowed after a failure whose cause is only inferred. It needs a second case, which asks for the planted operation again. |

## Weaker, because a design requires it

| Check | Change | Verdict |
|---|---|---|
| `ZonalTest.PublishesWithoutAWriteToTheStandardBucket` | A leader may acknowledge commits for 700 ms after its pool was replaced. | Accepted: that follows from a commit without the head, and a replaced pool is outside the fault model. |
| `ChurnTest` | The denominator of its ratio includes 3 s of removed bytes. The old ratio would miss its limit, with 2.014 against 2. | Accepted: those bytes are the minimum deletion delay. |
| The garbage check of `deed-sim` | It exempts every object of 46 bytes under `logs/`, so it would miss a tombstone outside a tail. | Accepted: `SealingTest` lists the exact keys. |
| The load mark `publish_p99_ms <= 110` of `zonal_outage_without_fallback` | Removed with its writer. The remaining one has 272 ms. | Accepted |
| The id scenario, `id_races.py` and `known_9_reused_id_commits_twice` | One id may commit once in each shard, and a wait without a first name may report either use. | Accepted: the capability is removed, and each use's outcome is now checked. |
| `known_21_restore_reorders_with_clock_error`, `restore_before_uses_position_from_before_split`; the restore tests that wait for a cut | They require an earlier state, or avoid the time between two cuts. | Accepted. The first passed with only empty restores, and now requires one with parts. |
| `CongestionTest.PrioritiesShareALimitByWeight` | No assertion states directly that a limited write is not hedged. | Accepted: the load scenarios bound the rate of writes. |

## Removed with a capability, or as strict

| List | Verdict on its other rows |
|---|---|
| [checks.md](checks.md) | As strict. The planted listing is now always false, and `power_loss` has the same signal and duration. The further format error is permitted only from an older node. |
| [commit.md](commit.md) | As strict. The sweep's test omits only keys that it never had. |
| [fleet.md](fleet.md) | Both rows are weaker; see above. |
| [format.md](format.md) | One test and one mutant go with the periods of single servers. The listing test has a faster store and the same assertion. |
| [ids.md](ids.md) | The removed tests and mutants go with claims in the home. `other_shard_p99_ratio` is stricter than the metric that it replaces, and is met. |
| [recovery.md](recovery.md) | As strict. `ShortLinkFailureOfOneWriterMovesNoNamespace` has a further cut link, and `RelayTest` has its original fault. |
| [time.md](time.md) | The removed tests go with the exact states of split tables and with the order of clocks. |
| [window.md](window.md) | One test goes with the purposes of the budget. |
| [zonal.md](zonal.md) | The removed tests go with the writer of two copies. Its stored segments are still read, sealed and repaired in tests. |

## Changes that no list names

| Change | Verdict |
|---|---|
| `sim/settings.cc` draws `max_flush_interval_fractions`. | As strict: the same draw gives the same least and greatest fractions. |
| `sim/settings.cc` and `PayloadPathTest` set `busy_bytes_per_second = 1`. | As strict: it keeps the forced state `kBusy`, which now needs traffic too. |
| The mutant `writer_accepts_one_copy` runs with `--zonal-slots` instead of `--features=zonal`. | It breaks the same rule, but no whole cluster must detect it any more. |
| The mutant `ttl_starts_at_binding` names a unit test instead of `--engine`. | It breaks the same rule. No simulator scenario is required to detect it. |
| The digest of a seed omits its final check of an unsafe store. | Slightly weaker, for the check of determinism only. Its violations still count. |
| The id scenario lost one release of shards, with `ForgetClaim`. | As strict: `DisturbNode` still releases shards. |
| `TimelineMoveTest.FindsAMoveAfterLaterChangesInItsSecond` and the mutant `deferred_lock_ignores_time` | They have moved to `TimelineTest` and `timestamps.toml`. |
| `test_resumed_process_exits` is also expected to fail with 0.6.0. | A new case, of an old program |
| CI runs `./run test` as two stages, and each stage has a timeout. | Stricter: it also tests the upgrade from 0.6.0. |

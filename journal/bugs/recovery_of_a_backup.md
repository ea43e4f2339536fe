# Four mistakes of `deed recover`

An independent check found them in the first version of the command.

| Mistake | Cause | Fix |
|---|---|---|
| `deed backup --adopt` overwrote a recovered pool, and the followers' error recommended that flag | The recovery removed the claim, so the pool looked like a backup whose claim a repair had discarded | It leaves the part `recovered`, which no run accepts |
| After it had completed a killed update, it printed the instants of the run before. A replay from those duplicates rows. | A run stored its report only after its switches | The report is bound with the only switch, or with the part that enables the stored ones |
| A follower could claim the pool in the middle of the recovery, which then failed (4 of 20 tries) | Nothing stopped further runs | That part is bound with the recovery's claim. The simulator no longer repeats a recovery. |
| During the first run, it removed all staged copies and succeeded | No check | It fails before its claim |

The early report has its own name. Workers take a new `completed` part for the end of their run, and would have left a leader that had only completed its predecessor's update.

**Tests.** `test_recovery_ends_a_follower_and_needs_no_other_step`, `test_interrupted_switch_is_completed` and `test_recovery_keeps_the_copies_of_an_unfinished_first_run`.

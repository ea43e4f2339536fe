# A repeated split placed its new shards a second time

**Found by** CI, in the load scenarios `one_table_killed_during_split` and `one_table_killed_during_split_with_log_merges`.

**Symptom.** The recovery took 5.25 s, with a limit of 5 s. Seeds 1 to 8 took 4.5 to 6 s, 5.4 s on average.

**Cause.** The time counts from the start of the overload. In seeds 1 to 6 it went to these steps:

| Step | Seconds |
|---|---|
| The policy detects the overload | 0.7 to 1.1 |
| The first try places and locks the shards, and its leader is killed | 0.6 to 0.9 |
| The successor detects the failure | 0.3 to 0.5 |
| It seals the log and binds the next term | 0.5 to 0.6 |
| It drops the intent of that try, and takes the proposal at its next sample | 0.1 to 0.6 |
| **It places the new shards again** | **0.6 to 0.7** |
| The second try commits | 0.35 to 0.5 |
| The backlog drains | 0.6 to 1.7 |

The second placement only permuted the leaders that the first had chosen, and each move took a release and a binding.

**Fix.** A first split that a new shard has proposed again moves no shards. Those that the failed node led are taken over as usual. Seeds 1 to 8 now take 4.5 to 5.75 s, so some still
miss the limit. An abandoned further split still repeats its placement, since its proposal looks like that of a saturated shard.

**Test.** `ShardTest.TheSuccessorRepeatsASplitWithoutMeasuringTheLoadAgain` counts the moves.

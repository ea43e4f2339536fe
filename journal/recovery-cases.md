# The hard recovery cases

`bench/recovery/run_recovery_case.py` runs each case on real processes, with the history checker of `deed bench`. The limits are aims, and most were set before any fix. No run had a violation.

The runs of 0.7.0 shared a machine of 32 cores at load averages of 43 to 56. Figures of 0.6.0 marked † are from a calmer machine. Each figure is one run, and all precede the windows for store requests.

| Case | Figure, in ms | Limit | 0.6.0 | 0.7.0 | State |
|---|---|---|---|---|---|
| `killed_leader` | The slowest publish | 800 | 1,237; 1,465; 1,556 | 1,122; 966; 835 | [Missed](takeover.md#what-stands-in-the-way) |
| `paused_leader` | The same | 1,100 | 1,921 | 1,781; 1,884 | Missed |
| `listings_after_kill` | The slowest listing | 2,000 | 4,700† | 1,843; 1,872 | Met |
| | That of a healthy table | 400 | 3,786† | 169; 343 | Met |
| `rolling_restart` | p99 | 400 | 362† | 418 | Missed |
| `starved_leader` | The other callers' p99 | 300 | 250† | 244 | Met |
| `stuttering_leader` | The same | 300 | 413† | 224 | Met |
| `long_stuttering_leader` | The same | 300 | 609† | 259 | Met |
| `partial_partition` | p99 | 800 | 4,617† | 229 | Met |
| `hot_key` | p99 | 1,000 | 522† | 661 | Met |
| `saturated_store` | The recovery | 5,000 | 36,000 to 39,000† | 39,000 | Missed |

The other cases have run only on 0.6.0†, with an earlier form of the script.

| Case | 0.6.0 | State then |
|---|---|---|
| `kill_after_throttling` | The slowest publish took 6.9 and 10.2 s. | Missed |
| `slow_log_partition` | p99 2.1 s | Missed |
| `complete_partition` | p99 3.4 s, and 3.8 times the requests | Missed |
| `killed_third`, `killed_fleet` | p99 1.6 and 3.4 s | Missed |
| `fast_rolling_restart`, `rolling_restart_on_two_cores` | p99 3.3 s; 2.3 to 28 s | Missed |
| `split_table_with_listings` | Publish p99 2.1 s, and listing p99 2.7 s | Missed |
| `sudden_hot_table` | p99 0.4 s, or 12.2 s in a run that split | Missed in some runs |
| `rare_tables` | p99 672 ms | Missed |
| `overload_2x`, `overload_10x` | New calls recovered after 5 s, and after over 35 s. | Missed |
| `synchronized_bursts` | p99 607 ms | Missed |
| `read_storm` | Small parts had a p99 of 379 ms. | Missed |
| `store_outage` | The slowest publish took 2.45 s. | Met |
| `wide_parts`, `large_parts` | Small parts had a p99 of 177 and 181 ms. | Met for those |

`killed_leader_of_many_tables` has no recorded result.

# Load scenarios on limited links

## Problem

The network limits the standard fleet, but only 2 of 62 load scenarios shared links. So `rolling_restart` had a p99 below
500 ms in the simulator, while the real fleet had 4.2 to 8.7 s. The targets for restarts, outages and busy tables need scenarios
that fail today, and that cost CI only a few seconds each.

## Calibration

The standard fleet publishes at 105 / 358 ms (p50 / p99), with a p99 of 266 to 318 in its calm windows. It has 16 MiB/s for each node, and ten
nodes on a link. A run costs about 0.25 ms of CPU time for each part, so the fleet should be as small as possible.

| Nodes | Machines | MiB/s of a link | Publish | CPU seconds for 18 s |
|---|---|---|---|---|
| 12 | 6 | 32 | 131 / 517 | 6.8 |
| 12 | 6 | 40 | 109 / 290 | 6.5 |
| 9 | 3 | 48 | 113 / 287 | 4.6 |
| 9 (chosen) | 9 | 22 | 115 / 276 | 4.6 |
| 6 | 6 | 24 | 132 / 570 | 3.0 |
| 6 | 3 | 32 | 164 / 888 | 3.0 |

The first guess, the fleet's bandwidth for each node, was too strict: a link with fewer nodes has less even traffic, and takes
longer for one merge output. With three machines, every fault affects a third of the fleet.

## Version 0.4.0

All figures are simulated. A range covers seeds 1 to 5, and any other figure is that of seed 1.

| Scenario | Metric and target | 0.4.0 |
|---|---|---|
| `limited_links` | Publish 90 / 180 | 111 to 119 / 276 to 318 |
| | The shared table 100 / 200; merge p99 550 | 124 to 141 / 285 to 448; 470 to 528 |
| `limited_links_rolling_restart` | p99 500 in each 10 s; no failed call | 823 to 1,655; none |
| `limited_links_slow_cpu` | p99 400 | 478 to 861 |
| `burst_on_limited_links` | The usual p99 10 s after its end; the links' spare rate | 28 s; 0.73 of it |
| `store_outage_on_limited_links` | The same | 35 s to over 55 s; 0.96 to 1.18 of it |
| `limited_links_killed_shard_leader` | p99 1,500; the usual p99 in 3 s; other shards 1.2 times | 582 to 1,359; 0.75 to 1.75 s; 2.0 to 4.8 times |
| `limited_links_paused_shard_leader` | The same | 1,279 to 1,664; 1.25 to 2 s; 4.7 to 5.6 times |
| `limited_links_full_restart` | The usual p99 in 5 s | Not within the 10 s, in any seed |
| `limited_links_lost_zone` | The usual p99 in 3 s | 1.75 to 3.75 s |
| `limited_links_partition` | 1.5 times the store requests; no call above 3 s | 4.9 to 5.3 times; 8.9 to 11.2 s |
| `limited_links_throttled_prefix` | No other read fails; resolve p99 1.2 times | 263 to 294 fail; 3.2 to 6.1 times |
| `target_reference`, `target_brownout` | 75 / 125, $0.70; p99 250 | 76 / 139, $2.02; 268 |
| `target_one_table` | 85 / 150, merge p50 300, $0.70 | 141 / 223, 413, $2.44 |
| `target_guarded_inserts` | The full rate at a p99 of 200 | 13% of the rate |
| `target_one_leader` | The full rate | 42% of it, which stands for 11,000 parts/s |
| `target_many_writers` | The full rate; p99 500, and 250 at the end | 53% of the rate |

`target_one_table` agrees with real processes, which had 142 / 224, 457 and $2.45.

## Limits of these scenarios

- The rolling restart is milder than the real one, which also had failed reads. Nine nodes forward less than 300 after they
  have lost their tables, and the shared table has only 120 parts/s and is never split.
- The lost zone misses its target with only one of the five seeds, so the scenario uses that seed. Its callers are lost with it, as
  in `bench/fleet`. If they fail over instead, the remaining links get 1.5 times their load, and no design could keep the p99.
- A backlog can drain at more than the spare rate, because the merges of its parts follow later.
- The first scenario of a killed shard leader met nearly every target. Its warm-up had a p99 of 616 ms, which hid the
  fault. The present one has 288 ms.
- With seed 3, `store_outage_on_limited_links` seals one log, against its target of none.
- `limited_links_paused_shard_leader` regained its usual p99 with all five seeds, and then failed to with seed 1 after unrelated
  commits: its last seconds had 340 to 430 ms. So that target is marked as missed.

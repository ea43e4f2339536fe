# A fleet on limited links sometimes recovers slowly from a store outage (open)

**Found by** the load simulator. It is a regression since `5868c0e5`, probably of `6982f900` and `87ea2898`.

**How it shows.** Seeds 1 to 10 of `store_outage_on_limited_links` have a `recovered_p99_ms` of 600, 1,046, 9,583, 564, 596, 615, 522, 10,441, 572 and 647.
At `5868c0e5`, no seed of twelve had a p99 above 1,748 ms from 10 to 15 s after the outage. Seed 3 has 8 to 12 s there. It has no safety violation and no unresolved call.

**Cause.** It is only partly known. In seed 3, the logs repeat up to 4.6 MB of segments a second during the outage, and have to upload them after it.
Other nodes write to the heads of these logs within about a second, and every node reads the tails of all other logs. Five nodes finish most of that in about 8 s.
The sixth reads about 4 MB of segments a second, on a link of 5.4 MiB/s, for at least 18 s, and uploads few packs for 12 s. Why its loads last so long was not traced.

**Failed attempts.** No single piece of those commits explains it. The figures are `recovered_p99_ms`, with `--duration 65`.

| Variant | Seeds | Above 1,000 ms | Worst, ms | Seeds with a seal |
|---|---|---|---|---|
| No change | 10 | 3 | 10,441 | 0 |
| The link's delay in the hedge delay again | 10 | 3 | 5,192 | 1 |
| The earlier slow start of credits | 10 | 3 | 10,441 | 0 |
| The first successor in the leader's zone again | 10 | 3 | 4,178 | 0 |
| No ping before a delegation | 10 | 4 | 6,401 | 2 |
| No longer wait for a read-back after an outage | 10 | 3 | 2,349 | 4 |
| Logs share the connections of control requests, as in the earlier model | 10 | 1 | 5,163 | 0 |
| 128 connections for logs, which [blocks a busy log](short_outage_blocks_busy_log.md) | 24 | 5 | 5,600 | 0 |
| No repeats while `log_delay()` is at least 2 s | 24 | 3 | 2,002 | 0 |
| The same, and none while `IsRecovering()` | 10 | 2 | 1,519 | 0 |
| No such repeats, and 128 connections | 24 | 7 | 4,293 | 0 |
| No such repeats, and the link's delay in the hedge delay | 24 | 6 | 3,619 | 1 |

The best of those variants, no repeats while `log_delay()` is at least 2 s, gained nothing on the fresh seeds 41 to 52. Its worst p99 was 2,620 ms against 1,784, and its median 759 against 826.
So its gain was probably chance, and it is not applied. None of those twelve seeds shows the failure.

**Test.** The scenario `store_outage_with_slow_recovery`, whose target is marked `missed`. Any change of the core may move the failure to another seed.

# The p99 while machines fail: targets and results

[The later runs of the real fleet](fleet-release.md) supersede the simulated and the fleet's figures on this page.

Simulated figures are from `deed-load-sim` at `87ea2898`, and a range covers three to five seeds. Those of plain ids and of the remedies are from earlier builds. The fleet's figures are single runs from before the changes on this page.

For 0.4.0, the simulator was built from `e178afc` with only the generator and scenarios of `4210a828`, `c930c3e6` and `57aeab56`. It has no aligned ids. Its figures are those of the
scenario's own seed, and each misses a mark that is now `met`. Its simulator lacks `recovered_p99_ms`, so the rows of the outage and the burst use its timeline.

| Target | Scenario | 0.4.0 | Now | Verdict | Measured bottleneck | Remedies tried |
|---|---|---|---|---|---|---|
| Rolling restart: 500 ms, no failed call | `limited_links_rolling_restart` | 823 ms | 311 to 351; none. Fleet: 834. | Met in the simulator, missed on the fleet | [Handshakes and serial round trips](cpu-shortage.md#corrections-from-the-real-fleet) | [Five changes of placement](restarts.md#gains); [kept connections](store-connections.md#handshakes-on-the-fleet) |
| Short of CPU: 400 ms | `limited_links_slow_cpu` | 861 | 226 to 253 | Met | | |
| | `starved_machine` | Not run | 722 to 3,490 | Missed | The node degrades itself only after about 4 s. | [Degradation after a queue](cpu-shortage.md#one-starved-machine); [its own check](#a-starved-machine) |
| Burst: the usual p99 in 10 s | `burst_on_limited_links` | 11 s at 15 to 25 s after its end | 0.88 to 1.06 times the usual one | Met | | |
| Outage: the same | `store_outage_on_limited_links` | 13 s at 15 to 25 s after its end | 1.63, 1.68, 1.74, 3.1 and 24 times | Missed | One background pack halves the bandwidth of a new call. The outliers are an [open bug](bugs/slow_recovery_after_outage.md). | [Five queues and three pack sizes](flow-control.md#the-backlog); [below](#after-an-outage) |
| The backlog drains at the spare rate | The same two | 0.73 after a burst ([earlier](limited-links.md)) | Outage 0.99 to 1.44; burst 0.62 to 1.00 | Missed after a burst | The same pack is the backlog's only transfer. | The same |
| Killed or paused shard leader: 1.5 s, usual p99 in 3 s | `limited_links_*_shard_leader_with_aligned_ids` | 582 and 1,388 ms; 0.75 and 2 s | 665 to 1,021 and 1,044 to 1,357; 0.75 to 1.75 s. Fleet, unsplit table: 1.8 s. | Met in the simulator, missed on the fleet | [The serial steps](#a-takeover) | There, and [earlier](takeover.md) |
| Other shards within 1.2 times | The same | 1.95 and 5.09 | 1.07 to 1.21 and 1.03 to 1.14. Plain ids: 4.6 to 10. | Missed with plain ids, and by one seed with aligned ids | A plain id also needs the shard of its id (S48). | Aligned ids; slow start; [three more](#the-other-shards) |
| Full restart: 5 s | `limited_links_full_restart` | Never | 2.5 to 4.5 s | Met | | |
| Lost zone: 3 s | `limited_links_lost_zone` | 3.75 s | 1.5 to 2 s. Fleet: 4 s. | Met in the simulator, missed on the fleet | [A second ping timeout](#a-takeover), in the simulator | A successor in another zone; [one decision per log](takeover.md#one-decision-per-log) |
| Partition: 1.5 times the requests, 3 s | `limited_links_partition` | 4.86 times; 11.2 s | 3.2 to 4.2 times; 5.2 to 10.3 s | Missed | [37 moves a second](#a-partition) | There, and [three earlier ones](restarts.md#missed-a-partition) |
| Throttled prefix | `limited_links_throttled_prefix` | 275 failed reads | None. Resolves have 0.76 to 1.14 times their p99, and reads 1.06 to 1.26. | Met, but for the p99 of reads in two of three seeds | Not traced | A limiter for each key range |
| Reclamation under churn: 1.5 times the bytes | `reclaim_churn` | Not run | 1.09 to 1.38 | Met | | [Below](#reclamation-under-churn) |
| Fewer lines; one budget | [Third pass](flow-control.md#third-pass) | 2,289 | 2,288 | Met. Repeats follow the one congestion signal instead of the budget. | | |

The scripts of limited links in `tests/reproductions` need 14 idle cores, and their checks of the p99 have not run.

## A takeover

`killed_leader --seed 2 --trace-store` had these serial steps, in ms: the binding, head and checkpoint 50, the first walk 210, the wait for the log to stand still 140, the fence 120,
three seals 160, the last walk 80, the binding 70, the slowest marker 170, and the commit 100. None could be dropped without a change of S8, S78 or S131. Three detours could:

| Detour | Change | Gain |
|---|---|---|
| A write that was in flight at the kill advanced the log, which started a release request and its grace period. | An exited writer's log may advance once. | The first commit of seed 1 took 1.33 s instead of 2.27. Seven other seeds did not change. |
| A caller whose connection was reset asked the successor before any connection was refused. The successor then did not know of the exit. | The caller pings the leader first. | `LateWriteOfAKilledLeaderCausesNoReleaseRequest` had a release request in all 20 seeds before, and has none now. The time was not measured alone. |
| The first successor was in the leader's zone, so a lost zone cost a second ping timeout. | It is in another zone. | With 90 nodes, the last first commit took 1.92 to 1.99 s instead of 2.11 to 2.30. After a kill, 22 to 24 KB per part cross zones, against 21 to 26. |

Eight seeds of `killed_leader` now have 0.99 to 1.31 s. The second detour should be common on a large fleet, whose successor rarely has its own calls to the leader.

### The other shards

In six seeds of `default_split_killed_leader`, they had 1.07 to 1.20 times their p99. The backlog in background packs gave 1.09 to 1.21, in foreground packs 1.05 to 1.20, and a slower growth of the credits
1.03 to 1.26. None was kept. Without any fault, the ratio is 1.04 to 1.12, so the limit of 1.2 stays narrow.

## After an outage

The figures are `recovered_p99_ms` of `store_outage_on_limited_links`, by seed. The simulator had let logs share the 128 connections of control requests, which hid a flood of uploads after the outage.

| Variant | ms | Seeds with a seal |
|---|---|---|
| Before these changes | 638, 499, 830, 608, 546, 532 | 0 of 6 |
| After the deletions, with a pause behind an overdue segment | 970, 1,830, 706, 3,393 | 1 of 4 |
| Without that pause | 1,249, 611, 888, 705 | 0 of 4 |
| The separate connections of the S3 client, 256 for logs | 1,477, 893, 2,925, 1,089, 667 | 2 of 5 |
| The same with the link's delay in the hedge delay | 1,863, 589, 791, 839, 2,046, 785 | 4 of 6 |
| With 4 s more for each ping after an outage | 1,368, 1,758, 1,114, 715, 605, 819 | 4 of 6 |
| With half the repeats, and an upload waits 2 s for its read-back after an outage (kept) | 600, 1,046, 9,583, 564, 596 | 0 of 5 |

So two of five seeds are worse than before. The [bug stays open](bugs/slow_recovery_after_outage.md).

## A starved machine

The check of the network waited behind the test writes of the store path. With its own task, seeds 1 to 5 of `starved_machine` recovered after 4.5, 4.75, 6.5, 4.5 and 6 s, instead of 5.5, 4.75, never, 4.5 and never.
After the later changes they have 5, never, never, 3 and 6 s, so that gain may be chance, and the scenario stays narrow.

## A partition

At `5868c0e5`, the fleet sent 5,283 requests a second instead of about 1,570. Of them, 3,594 were reads of segments: each of 37 moves a second loads the tails of all logs that the binding lists.
The target leaves about 20 requests for a move, and its binding, marker, checks and checkpoint take about that many without any tail.

| Seeds 1 to 3 | Slowest call, s | Requests |
|---|---|---|
| No change | 6.2, 10.9, 5.4 | 3.7, 2.9, 3.7 times |
| Every tail stays in memory | 9.9, 10.4, 9.7 | 3.5, 2.9, 3.5 |
| Turns that are four times as long | 8.5, 9.6, 6.9 | 3.4, 2.9, 3.6 |
| No slow start | 5.1, 6.3, 5.1 | 3.8, 2.9, 3.7 |

Only repeated terms now omit the slow start. The targets need operations that cross through the store.

## Reclamation under churn

Rounds took 11 s instead of 5, and the collector sealed no log in the traced seed, since the faults ended first.

| Change, with those above | Rounds in 90 s | Stored bytes |
|---|---|---|
| None, seeds 1 and 2 | 8 | 1.64, 1.86 |
| The seal is due when the next round is | 8 | 1.75 to 1.91 |
| A check waits at most 250 ms for a ping | 10 to 12 | 1.41 to 1.63 |
| The checks start 1 s after the writers' stated delay, and follow 1 s apart | 12 to 14 | 1.30 to 1.43 |

The first guess, the timeout, gained nothing alone. A trace showed checks of 4.5 s: the late replies of resumed nodes had extended the timeout of every ping. The price is 19 to 26 seals instead of 12 to 17.
The default interval keeps its timeout. Without faults, seed 2 has 1.25.

# The standard fleet

## Problem

The figures of [fleet-scale.md](fleet-scale.md) favored the product: writes to the store crossed no network and used no
TLS, and the shared table's leader had a machine of its own. The standard fleet
([docs/benchmark.md](../docs/benchmark.md#several-machines)) removes those favors. This entry records its first
measurement, the starting point for load control and placement.

## Method

60 virtual machines with 8 AMD EPYC cores, connected by tunnels. The generator and the emulator were built just before
`3ef4834`. The nodes were 0.2.0, or that same build (*main*), which counts the bytes between zones and limits a client
to 8 concurrent TLS handshakes.

| Decision | Reason |
|---|---|
| 30 store machines | With two store machines for 30 nodes, 143 MB/s took 3.6 of 8 cores, and the healthy p99 was 279 ms (one run). With three it took about 2.5 cores. Five minutes also upload 800 GB, and the store is in memory. |
| The rate rises during the warm-up | Run A. |
| One build of the generator and the emulator for all node versions | Otherwise a comparison includes their changes. |
| Recovery means at most 450 ms | It first meant 1.5 times the healthy p99. Run D then counted as recovered with a p99 of 19 s. |

## 300 nodes

No run had a violation. A, C and D ended with 1.0 to 1.5 million unresolved operations, and their verification timed
out, so only the calls during the load were checked. Latencies are p50 / p99 in ms. In a collapsed run they are lower
bounds, since a call without an outcome counts until the end of the run.

| Run | Nodes | Before any event | Events |
|---|---|---|---|
| A | 0.2.0 | **Collapsed at the start**, with the full rate from the first second: 10,139 parts/s over 60 s. | Brownout and rolling restart, on top of the collapse. |
| B | 0.2.0 | 30 s at the full rate: 118 / 2,542, $1.52. Bare PUT 70 / 220. | Brownout: full rate, 216 / 1,515, no seal. |
| C | 0.2.0 | **Collapsed.** In its first 10 s it committed about 36,000 parts/s, and the shared table's median was above 18 s. After 30 s all tables followed; 16,900 parts/s at 44 s. | Slow store path and rolling restart, on top of the collapse: 7,700 and 7,400 parts/s. |
| D | 0.2.0 | 10 s at 38,728 parts/s. The shared table was 5 to 8 s behind, and one log was sealed. | Loss of a zone, with that table's leader: 11,068 of 26,722 parts/s. 274 of 493 timed tables never committed; the rest took 29 s at the median. 4,400 parts/s 20 s after its end. |
| E | main | 25 s at the full rate: 118 / 2,646, $1.55, and $0.34 for 16.8 KB per part between zones. Bare PUT 69 / 248. | Slow CPU for 15 s, with the shared table's leader: 39,276 parts/s, 120 / 8,560. The tables committed after 3.5 s (median) and 20.7 s (worst). 776 operations were unresolved after 8 s of settling. |

The throttled bucket and the burst were not run at this size. The slow store path and the rolling restart ran only
during a collapse, so they have no figure of their own. No run lasted five minutes, and none reached repacking.

### Observations

- **The shared table sets the p99.** In B its median was 0.4 to 3.8 s from second to second, while the median of all
  publishes stayed near 118 ms. No machine used more than 5.9 cores on average. We did not profile the leader, so its
  thread, its connections and its machine's tunnel are all candidates.
- **A collapse sustains itself through connections.** In A the nodes opened 23,000 store connections a second (B: 1,400),
  and evicted 25,000 a second that were still busy with abandoned requests (B: 4). Both sides' machines then used 7
  cores for less traffic than B's. We attribute that to TLS handshakes, without a profile.
- **A collapse saturates the emulator too,** which S3 would withstand better: the bare PUT's p99 rose to 1.3 s in A. So
  the depth of a collapse is partly the test bed's. Its start was not in C and D, where the bare PUT's median was still
  70 ms while the shared table was seconds behind.
- **Even B opens 1,400 store connections a second,** about as many as it sends early hedges, and 790 peer connections.
- **A node exits if it cannot open a log in time.** In D, 8 of the 100 restarted nodes did, and stayed down.
- The limit on handshakes may be why E did not collapse, but B did not either, and one run cannot tell.

## 30 nodes

Ten fleets of six machines ran side by side, one event each. These are the
seven of 0.2.0:

| Case | Parts/s | p50 / p99 | Then |
|---|---|---|---|
| Healthy, six of seven runs | 4,000 | 101 to 107 / 209 to 271 | $1.25 to $1.28 per million parts; a bare PUT's p99 was 197 to 240 |
| Brownout, 20 s | 3,982 | 197 / 464 | No seal; usual p99 at once |
| Slow CPU, 20 s | 2,618 | 538 / 44,206 | Not recovered after 25 s. This seventh run already had a p99 of 7,085 before the event. |
| Slow store path, 20 s | 3,713 | 131 / 5,002 | No table moved; usual p99 after 6 s |
| Throttled bucket, 20 s | 174 | 27,970 / 53,939* | Sent 10 times the write limit and 20 times the read limit; not recovered after 25 s |
| Three times the rate, 20 s | 10,815 | 670 / 12,247* | Usual p99 after 7 s |
| Rolling restart, 30 s | 4,002 | 113 / 420 | Usual p99 at once |
| Loss of a zone, 15 s | 2,678 of 2,665 offered | 106 / 2,084 | Its tables committed after 2.8 s (median) and 3.4 s (worst) |

\* The machines were saturated, so the generator lagged by about 0.1 s at p99, and the report marks the period as invalid.

Its run with a slow CPU had a p99 of 7 s before the event, with a bare PUT's p99 of 528 ms and two seals;
we do not know why. The three of main:

| Event | Before: p50 / p99 | During: parts/s, p50 / p99 | Then |
|---|---|---|---|
| Slow CPU | 106 / 224 | 2,585, 125 / 21,169 | First commits after 3.2 s (median) and 17 s (worst); not recovered after 25 s |
| Throttled bucket | 102 / 205 | 181, 23,384 / 46,460 | Not recovered after 25 s |
| Loss of a zone | 112 / 282 | 2,670, 124 / 2,726 | First commits after 2.8 and 4.4 s; the last 5 s missed 1.5 times the earlier p99 |

Main's healthy runs cost $1.22 to $1.27 of requests and $0.39 to $0.40 of transfer per million parts.

At this size a second has only 4,000 publishes, and one slow second resets `usual_p99_after_end_s`: the brownout got 22 s
from a single second at 478 ms. The recovery times in the manual are the first second that met the limit, from the timeline.

## Repeats and fewer logs on the fleet

Both won in the simulator and on one machine, and both collapsed the fleet. Each row is one run of 15 to 30 s at the full
rate, without a violation. *Transit* is the time that a call to a peer spends outside both nodes.

| Nodes | Repeats | Leaders | Publish p50 / p99 | $ per million | Transit p50 / p99 |
|---|---|---|---|---|---|
| 30 | Always | Fewer logs | Collapsed | | |
| 30 | None | Fewer logs, two runs | 114 / 305 and 112 / 305 | 0.67 and 0.73 | 4 / 19 and 3 / 17 |
| 30 | None | At their writers | 98 / 213 | 1.87 | 4 / 23 |
| 300 | Always | Fewer logs | Collapsed | | |
| 300 | None | Fewer logs | 182 / 17,177 | 0.90 | 15 / 528 |
| 300 | None | Logs of a third of that capacity | 112 / 290 once; collapsed twice | 1.09 | 8 / 54 |
| 300 | None | At their writers | 101 / 266 | 1.98 | 7 / 37 |

### The roofline of this network

A machine's tunnel saturates at 150 to 200 MB/s. The workload itself needs about 120 MB/s per machine: 60 KB of uploads per
part, the forwarded operations and the reads. Two repeats add 130 MB/s. A log of 700 parts/s receives and uploads 40 MB/s each, and placement does not know
which nodes share a machine, so some machines get several. The targets of 85 / 150 ms and $0.70 need one or the other, and
so cannot be met on this network. A server with 10 Gbit/s has six times the room.

So both mechanisms now depend on one signal, the share of calls to peers that the network delays by 5 ms.
Repeats shrink at once. Logs merge only after a minute without such delays, since a merge is slow to undo.

| Signal | Result |
|---|---|
| Large writes take twice as long as small ones | Alone, it came too late: the fleet had collapsed. It remains for a node without peers. |
| More than one delayed call a second | A busy thread delays that many. One of three simulated brownouts lost its repeats (p99 407 ms). |
| Also more than 3% of the calls (kept) | That seed has 333 ms, and the other two 274 and 258. |

A busy log that cannot repeat sends at most every 0.9 median latencies instead of 0.43. In the simulator, with leaders at their
writers, that changed 87 / 186 ms at $1.99 to 88 / 184 ms at $1.49. Applied to every log without repeats, it delayed a failover by about 100 ms.

## The shared table on the fleet

The first run with splitting on by default collapsed, although the simulator had split that table within seconds. Three faults added up.

| Fault | Fix |
|---|---|
| The table split at a load that already saturated its leader's machine. Each successor was then flooded by the backlog of 300 callers, and every split failed. | It splits by bytes, at about a third of that rate, and callers start with one credit at a new leader ([shards.md](shards.md)). |
| The emulator throttled every upload that took over a second, since it charged the request at its arrival time. A slow link then never completed a large segment. | Its token buckets use a clock that does not go back. Earlier collapses in this entry, those of 0.2.0 too, may have been deepened by this. |
| In a congested network, pings to healthy leaders timed out. Each suspicion loads a namespace, so the store's reads tripled, which congested the network further. | The timeout grows with the mean round trip of pings to all peers. |

The three were not measured apart. With all of them, the next run had 98 / 215 / 308 ms, and no seal or move in a brownout.

## The early hedge

A segment above 256 KiB reports its progress every 10 ms, and the hedge's delay counted from the last progress, plus the
transfer time. That postponed it by about 30 ms. Three fleets of 30 nodes each ran three builds in a different order. The table has the
median of each second's p99, in ms.

| Build | Fleet 1 | Fleet 2 | Fleet 3 |
|---|---|---|---|
| Delay from the last progress | 195 | 227 | 196 |
| Delay from the start, unless the body is still in transit (kept) | 182 | 201 | 182 |
| The same at p65 instead of p80, with twice the budget | 183 | 193 | 187 |

## Five minutes

| Run | Result |
|---|---|
| Before the limit on hedges | After 20 s one store machine stalled for 30 s, for an unknown reason. The fleet never recovered: 36,500 parts/s, p99 121 s. |
| With it | 99 / 215 / 528 ms at the full rate. No store machine stalled, so this run does not show that the limit works. |

In the first run every node sent 120 hedges a second, of which almost none reached the store. A read without an answer was
hedged about once a second, outside the retry budget, and each abandoned copy kept its connection for 10 s. A dozen such reads filled a
node's 128 control connections. All other reads then waited for a connection, counted as overdue, and were hedged too.

A node now has at most 32 unanswered hedges, and gains four a second. With that alone, 200 stalled reads needed more than
3 s to recover after an outage, since each asked only at its own next hedge. They now ask every 100 ms.

## Open: a rolling restart saturates the network

All 300 nodes restarted within 30 s. Each gave its tables to a node with little load, which is rarely one of their writers. A table
returns only to a sole writer, and most have several. So forwarded operations rose from 25,700 to 40,000 a second, the median
machine sent 197 MB/s instead of 140, and pings began to fail. The fleet had not recovered 8 s after the last restart, when the next event began.
The run's latencies were lost, because the overloaded hosts could not exchange their results.

Before this run an evacuation preferred busy logs, which left 30 nodes at a p99 of 355 ms after a rolling restart. Spreading it is not enough.
Without spare bandwidth, a table should go to its busiest writer, and return there after the restart. That is not built.

Zonal logs upload three times the bytes, and saturated 30 nodes at 2,300 of 4,000 parts/s. They have no figure on this network.

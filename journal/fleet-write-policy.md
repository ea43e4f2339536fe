# What a log should send on the fleet

## Questions for many machines

The fleet's logs repeated nothing and did not merge, because scheduling noise on its tunnels looks like a full link. The load simulator has no such noise, and one machine has no links.
So these questions needed real machines. Twelve machines of the standard fleet answer them, since each carries the same load as in the fleet of sixty.

1. Do repeats gain on these links once merge outputs bypass the logs, and how many?
2. Which flush interval and which interval of background packs give the best p99 for their cost?
3. Do fewer, busier logs gain, or do they fill their machines' links?

The full fleet then answers where the time goes after commits take one round trip, healthy and under faults. [time-0.7.0.md](time-0.7.0.md) has that.

## Runs

Each row is one run of 12 or 15 s with 60 nodes at 8,000 parts/s, and each table is another set of machines. Latencies are p50 / p99 in ms, and costs are dollars per million parts without clients' reads.
*Stolen* is the most cores that other tenants took from one machine of nodes. *Marked* runs mark their merges as background work. Intervals are in median write latencies. A bare PUT took about 65 / 205.

| Each change on top of the last | Publish | Merge p99 | Cost | Repeated KB per part | Stolen |
|---|---|---|---|---|---|
| The rules of 0.6.0 | 130 / 260 | 478 | 1.73 | 3 | 2.4 |
| One round trip, as a prototype | 101 / 248 | 464 | 2.03 | 11 | 2.6 |
| Marked, with packs 2.5 apart, and publishes inline up to 1 MiB | **90 / 189** | 533 | 2.10 | 17 | 1.3 |
| One repeat, whatever the headroom | 95 / 203 | 595 | 1.97 | 25 | 1.9 |

| Marked, each change alone | Publish | Merge p99 | Cost | Sent MB/s: median; greatest | Stolen |
|---|---|---|---|---|---|
| No repeats | 101 / 201 | 589 | 1.65 | 111; 128 | 1.8 |
| No repeats, and a hedge at the median instead of p80 | 95 / 193 | 544 | 1.96 | 120; 139 | 1.7 |
| Two forced repeats | 99 / 258 | 1,038 | 2.05 | 156; 204 | 1.6 |
| Two, but none before a segment is 0.7 latencies old | 92 / 178 | 528 | 2.27 | 128; 162 | 0.9 |
| Three such | 95 / 175 | 533 | 2.38 | 138; 189 | 0.9 |
| One forced repeat, with a flush interval of 0.65 instead of 0.43 | **92 / 178** | 538 | **1.65** | 129; 169 | 1.1 |
| One forced repeat at 0.43, without the witness (unsafe) | 80 / 166 | 502 | 2.04 | 133; 174 | 0.8 |

So the first copy has most of the gain, and the second fills the links. Late copies save bytes but no reads, and each slot of the repeat distance costs a GET.

## Decision

- A marked payload above 32 KiB always goes into a background pack. An unmarked one does if its operation removes parts and the link is busy. Background packs are 2.5 latencies apart instead of one.
- A busy link has a repeat distance of one and a flush interval of at most 0.6. It keeps that copy until its median call waits, whatever the headroom.
- A node that sends few bytes needs proportionally less headroom to count as spare. Logs then merge until their own bytes use up the headroom, so noise alone no longer prevents it.

| Alternating, on one set of machines | Before | After | Stolen |
|---|---|---|---|
| Marked | 87 / 175, $2.42 | 84 / 160, $2.11 | 1.4; 0.9 |
| Marked, with publishes inline up to 1 MiB | | 83 / 155, $2.18 | 0.5 |
| Marked, the same with a flush interval of 0.43 | | 85 / 296, $2.12 | 1.2 |
| Unmarked, while a merge needed a queue of 40 ms to go into a pack | 93 / 195, $1.89 | 101 / 255, $1.53 | 1.1; 1.7 |
| Parts of 1 KiB; only the last rule differs | 74 / 146, $1.73 | **68 / 134, $0.80** | 0.8; 0.8 |

The fourth row was a regression: all merge outputs stayed inline, and the copies came on top. That led to the rule for unmarked merges. With it, on further machines:

| Unmarked, two runs each | Publish | Cost | Stolen |
|---|---|---|---|
| Two repeats within the headroom, as before | 96 / 199, 89 / 180 | 1.94, 2.20 | 1.4, 1.0 |
| One repeat at an interval of 0.6 (chosen) | 99 / 207, 94 / 195 | 1.77, 1.77 | 2.0, 1.5 |
| One repeat at 0.43 | 92 / 191, 94 / 299 | 2.06, 2.07 | 1.4, 2.2 |
| The chosen one, marked; one run | 93 / 209 | 1.79 | 1.9 |

**The rule for one repeat shows a gain in cost, of about 15%, and none in latency that exceeds the noise.** The simulated `limited_links` agrees: its p99 is 210 to 240 either way, for $1.78 instead of $2.00.
The p99 follows the stolen time more than any of these settings. It was 155 to 180 in every run with at most one stolen core, and 195 to 299 in those with about two.

## Wrong guesses and failures

- The witness was expected to cost a millisecond. On these tunnels a call takes 3 / 12 ms.
- The third question is open for the reference sizes. Two runs that should have forced a merge did not, since the switch did not reach the receivers. A machine that leads 1.7 times the mean would send about 190 MB/s, which is the limit of its link.
- Two series of runs were lost. A host that had begun its next run never told the others that the last had ended, which is fixed, and a process of that series then kept its port.

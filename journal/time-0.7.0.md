# Where the time goes: commits in one round trip

This is the standard fleet: 300 nodes on 30 virtual machines of 8 cores, the store on 30 more, and 40,000 parts/s. Latencies are p50 / p99 in ms, and costs are dollars per million parts without clients' reads.
**Each row is one run** of 12 to 20 s, after a warm-up of 30 s. The retention is 20 s, so few runs include deletions. No run had a violation. Nothing ran on AWS. [time-0.6.0.md](time-0.6.0.md) has the earlier table.

The builds have the [commit witness](commit-witness.md), no id claims in the home, and the [write policy](fleet-write-policy.md). They precede the window of store requests.
*Marked* runs mark their merges as background work. *Stolen* is the most cores that other tenants took from one machine of nodes.

## The result, beside the limit

The limit is still about 69 / 165: one hedged PUT on these links. A bare PUT took 64 to 71 at the median, and 205 to 229 at p99.

| One set of machines, in this order | Publish | Times the limit | The shared table | Resolve | Merge p99 | Cost | CPU per part, ms | Stolen |
|---|---|---|---|---|---|---|---|---|
| G1: `3218f179`, marked | **94 / 263** | 1.4 / 1.6 | 122 / 321 | 55 / 201 | 657 | 1.79 | 1.37 | 2.2 |
| G2: an experiment; see below | 94 / 207 | 1.4 / 1.3 | 120 / 243 | 55 / 124 | 560 | 1.73 | 1.37 | 3.3 |
| G3: another | 95 / 233 | 1.4 / 1.4 | 94 / 255 | 58 / 163 | 859 | 1.79 | 1.47 | 3.4 |
| G4: version 0.6.0 | 128 / 354 | 1.9 / 2.1 | 243 / 433 | 80 / 266 | 1,070 | 2.18 | 1.44 | 2.8 |
| G5: `3218f179` | **92 / 290** | 1.3 / 1.8 | 88 / 233 | 55 / 266 | 733 | 1.92 | 1.43 | 2.7 |

| Another set, with `ef27dd53` | Publish | The shared table | Resolve | Merge p99 | Cost | Stolen |
|---|---|---|---|---|---|---|
| F1: marked | **115 / 978** | 180 / 1,795 | 72 / 412 | 2,022 | 1.67 | 3.3 |
| F2 | 103 / 365 | 110 / 473 | 65 / 315 | 1,230 | 1.84 | 4.1 |
| F3: parts of 1 KiB, after a warm-up of 42 s | 85 / 193 | 89 / 201 | 60 / 151 | 315 | 1.71 | 2.7 |
| F4: the same with zonal logs | **73 / 30,896** | 73 / 5,362 | 74 / 15,093 | 25,321 | 3.23 | 2.9 |

The targets of 90 / 180 at $1.40, and of 75 / 135 at $1.20 for small parts, are missed. Sixty nodes on calm machines [meet both latencies](fleet-write-policy.md).
The logs of F3 had not merged, although those of 60 nodes did in the same time; the cause was not traced. F4 left 33,861 operations unresolved.

## The phases, by machine (G1)

The cells give the figures of the median machine, of the machine at 90%, and of the last one. The nodes round a phase's figures up by as much as 14%.

| Phase | Mean | Half of the machines | 90% | The last |
|---|---|---|---|---|
| **The whole publish** | **101** | 93 / 233 | 101 / 263 | 132 / 416 |
| The network to the leader and back, for 54% of the operations | 7 | 4 / 37 | 7 / 49 | 19 / 182 |
| On the leader, from the append until the record is in effect | 100 | 91 / 182 | 99 / 197 | 132 / 428 |
| Of that, from the segment's PUT until it and all earlier ones are durable | 71 | 66 / 148 | 74 / 182 | 82 / 263 |
| Of that, the wait for the batch and the witness, by subtraction | 29 | | | |
| A pack before the commit, for the merges and 1% of the publishes | 172 | 165 / 331 | 165 / 362 | 231 / 1,182 |
| A bare PUT, for comparison | 73 | 63 / 199 | 68 / 260 | 78 / 318 |

## What the machines did (G1)

| Resource | Half of the machines | 90% | The last |
|---|---|---|---|
| A node's thread computes | 16% | 19% | 24% |
| It waits for a core | 4% | 7% | 10% |
| It sleeps until the store, a peer or a client sends something; the remainder of the first column | 80% | | |
| Cores of the ten nodes, of 8 | 1.8 | 2.1 | 2.5 |
| Cores that other tenants took | 0.3 | 1.2 | 2.2 |
| All busy cores; the rest of them is mostly the network | 3.7 | 4.7 | 4.9 |
| Sent MB/s | 125 | 130 | 246 |

Nodes use no disk. The median leader is now within 1.1 times the limit at p99. **What remains is the tail.**

## Why the last ones were last

- **A slower machine.** One machine's callers had 34% of the slowest 1% in G1, and 55% in G5. A machine that loses two to four cores delays its packets by 20 to 70 ms at the median.
  That is below the 75 ms at which its nodes give up their tables, so the callers of those tables on all machines wait too. In F2, most leaders had 91 / 182, and two such machines 182 / 396 and 213 / 794.
- **More work.** In F1, G1 and G2 the shared table stayed on one leader, whose machine sent 210 to 253 MB/s. Its median was then 120 to 180, against about 90 once it is split.
  Marked merges bypass that leader, so its link is just not full enough for a split. In F1 it split during the measurement, with medians of 1 s for five seconds, and had 89% of the slowest 1%.
- **Waiting for a pack.** On a link with a long queue, a publish above 256 KiB is taken for a merge output, and waits for two writes. That is 1% of the publishes.

G2 lowered the 75 ms to 20, and G3 also kept publishes inline up to 1 MiB. Both had a lower p99 than G1 with more stolen time. Neither is adopted: they did not run under faults, and
a rolling restart delays the packets of most machines by 7 to 22 ms, so a fixed limit of 20 would mark a large part of the fleet. The signal must compare a node with its peers.

## Faults and overload

| Event | 0.6.0 (G4) | G5, on the same machines | F1 to F3 |
|---|---|---|---|
| A zone is lost: the publish; its tables commit after, at the median and at worst | 128 / 1,886; 2.1 s, 3.5 s | 98 / 1,795; 2.0 s, 4.0 s | 118 / 4,351; 3.3 s, 9.1 s |
| All nodes restart in 30 s | 154 / 1,049 | 115 / 502 | 142 / 5,580 |
| The busiest leader is paused: its tables commit after | | | 1.8 s, 3.4 s |
| The rate of F3 jumps to 100,000 parts/s | | | 128 / 1,625; 98,800 commit a second |

The last column looked like a regression against the table of 0.6.0, which is why both versions then ran on one set of machines. Its set had two or three machines that lost three to four cores.
During the restart, one of them still led 1,000 operations a second at 1.2 / 5.3 s. The killed leader of F1 gave no usable figure: the sampled calls committed within 164 ms, which is less than a takeover.

## With the window, on the slowest machines

Two further runs had `a9daa3c7`. On their set, a third of the machines lost three cores each, and a peer call took 13 ms at the median instead of 4. Version 0.6.0 did not run there, so **a regression is not excluded**.

| Run | Healthy | Stolen | Events |
|---|---|---|---|
| H1: marked | 130 / 424, $1.57; a bare PUT took 74 / 226 | 4.2 | The brownout had 201 / 631, with 5% fewer requests. A killed leader's tables committed after 1.0 s, and the last after 1.1 s. |
| H2 | 140 / 802 | 4.5 | A lost zone had a p99 of 7.4 s, and its last table committed after 12.6 s. **The rolling restart collapsed,** with a p99 of 42 s and 69,872 unresolved operations. |

H2 was ended by a timeout while it settled, so its figures are those of half of the machines of nodes. Neither run reported a violation.

## Next

1. Move tables away from a machine whose packets are slow beside those of its peers, and lower the CPU time that makes it slow.
2. Split a table by its bytes before its leader's link is full, and without a stall.
3. Find why 300 logs of small parts do not merge, which is most of the cost.
4. Hand over whole logs. A lost zone takes as long as before.

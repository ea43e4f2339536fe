# Admission by credits

## Problem

Eight files decided backpressure, and most of their rules made an operation more expensive when something was scarce
([overload.md](overload.md)). In the simulator's `burst`, three times the capacity for 20 s, the nodes were still overloaded 100 s later.
They executed requests from the accept backlog whose clients had left, 51 a second, and wrote 63 packs a second. The goodput
read 1.21 times the capacity only because merges starved. The metric is now the lower of the rates at which parts are committed and merged.

## Design

| Part | Job |
|---|---|
| `FairQueue` | Turns among kinds and namespaces, and each flow's standing delay (CoDel) |
| `RequestScheduler` | Starts a few requests per iteration of the event loop. It needs no estimate of the capacity: running work takes what it needs, and new work gets the rest. |
| `ComputeCreditCount` | The leader scales the requests that the caller says it has in flight, by Little's law. Unlike Breakwater, it keeps no state per caller, and has no credits to revoke. |
| `CreditWindow` | The caller's credits for one namespace. While it has waiters, the scheduler reads no more bodies for that namespace. |
| `InlineLimit` | The size above which payloads bypass the leader |
| `AdmissionController` | Owns these, and reports one limit with its reason |

The batches on request are gone: a segment's replies free many credits at once, so callers with a backlog send in batches anyway.
That was not measured on separate machines.

## The burst

`deed-load-sim burst`, seed 1, whose callers retry every 5 to 6 s and ignore `Retry-After`. Each row includes the ones above, unless it was reverted.
The capacity is measured for each build, and fell from about 350 to 325 parts/s between rows 2 and 3, when repeated segments arrived.

| Design | Worst window, of the capacity | Usual p99, after the backlog could have drained |
|---|---|---|
| Read every request's head, queue it, reject it at its timeout | 0.32 | never |
| A turn of their own for publishes above 64 KiB, to find merge outputs (reverted) | 0.27 | never |
| Leave new connections to the kernel with 1 s queued; no repeats or early hedges | 0.90 | -4.8 s |
| 4 instead of 8 requests per round (reverted) | 0.91 | |
| 0.4 s queued instead of 1 s | 0.96 | |
| The final code, with 0.3 s: seeds 1 to 5 | 0.93 to 1.02 | -15 to +5.7 s |

The first design was the wrong guess. It collapsed for good, because a backlog of 40 s of capacity retries seven times the capacity. A
rejection is assumed to cost 55 us, against 880 us for a part, so its roofline is about 0.55, and callers that fail over lower that further. Only
the kernel sheds for free. Its backlog is shortened to 128 meanwhile, so that an accepted connection is recent. The open connections then form a
closed loop, and a merge inherits the connection of the publish that triggered it. The simulator's client used to lose that connection to
other arrivals, which no real client does; that correction is part of the third row.

The price: a caller without an open connection mostly times out, whatever its request. That includes most of this workload's reads, which go to
another node, and whose CPU time therefore counts as goodput. That is one reason why the recovery time can be negative. The other is that the
closed loop which measures the capacity now meets the same limit on connections: it gives 306 to 328 parts/s, against 320 to 328 with 0.5 s. With 0.5 s the
seeds had 0.88 to 0.99, and -8.7 to +5.5 s. The fifth seed misses the 5 s either way.

## A hot table

In `hot_table`, the shared table gets about 1.5 times what its leader can commit.

| Design | Other tables' p99 / p99.9 ms | Reads of a binding per node and second | Failed pings |
|---|---|---|---|
| Credits double whenever the leader's queue is empty | 308 / 901 | 9 | 3 |
| They double only if nothing was scarce for 1 s; a read's timeout keeps the route | 277 / 404 | 2 | 0 |

Seeds 1 to 5 have a p99 of 277 to 355 ms, against about 190 before the burst, so the target of 300 is missed. They read a binding 2 or 3 times a second, but
seed 1 of the final code reads it 6 times. The scenario's cores are four times slower than real ones.
With real ones and 16,000 parts/s it is 335 ms, and p99.9 is 1.3 s; the leader is then probably at the limit of its link. The remaining harm
should be to the tables that share the leader's log, whose records wait for the hot table's segments. Only moving them or splitting the hot table removes that.

## When a payload bypasses the leader

One table with 4,000 parts/s from 30 nodes, with repeated segments (`healthy --nodes 30 --shared-fraction 1 --warmup 8 --duration 7`):

| Limit | Publish p50 / p99 / p99.9 ms | Packs/s | Requests that queue, per second |
|---|---|---|---|
| The former rule, from 4 MiB of unproven bytes | 99 / 222 / 289 | 527 | |
| 32 KiB | 92 / 248 / 299 | 836 | 26 |
| 64 KiB | 98 / 233 / 301 | 646 | 114 |
| 128 KiB | 98 / 193 / 266 | 417 | 139 |
| 256 KiB | 102 / 182 / 240 | 161 | 429 |
| 512 KiB | 118 / 229 / 278 | 38 | 1,175 |
| None | 162 / 280 / 296 | 0 | 2,549 |
| Halved while the queue is standing (reverted) | 141 / 287 / 337 | 24 | 2,299 |
| **Follows the share of requests that queue, with a target of 5%** | 104 / 197 / 256 | 226 | |

A standing queue comes too late: by then every operation is slow. A fixed 256 KiB is best here, but only for this hardware and rate. Unlike unproven bytes, the
share that queues does not rise when the store is slow. On 300 nodes, in one run of 5 s each, publishes went from 86 / 169 / 218 to 86 / 166 / 220 ms, packs
from 666 to 272 a second, and the cost from $1.62 to $1.58. The shared table's p99 stayed at 215 ms, and its p99.9 fell from 291 to 252.

## Real processes

Three nodes on one core of a busy machine, parts of 1 KiB with merges and reads, at 1,000 parts/s and then at 6,000 for 20 s. The rates are of operations.

| | 0.2.0 | Now |
|---|---|---|
| New operations per second in the burst's windows, two runs | 2,800 to 4,700 | 2,200 to 3,200 |
| Repeated operations per second afterwards, at most | 1,675 | 121 |
| Resident memory of a node, at most | 90 MiB | 116 MiB |

At 1,400 parts/s, tripled for 20 s, both versions answered `/healthz` on a new connection at once 60 s later. But 2 to 4% of the operations were
then still repeats, against none on 0.2.0. They may be late TCP retransmissions on connections that overflowed the short backlog; that was not verified.

Near saturation without a burst, the same build did 2,600 to 3,450 operations/s. So its worst window is about 0.75 of its capacity, and the target of 0.9 is not shown. In
that window 59% of the operations were forwarded instead of 40%, because callers leave a node after a timeout. The profile is flat, with 14% in the allocator. That 0.2.0 does
more operations is probably due to starved merges and to its cheaper log; this was not separated. With 32 requests per round the windows had 2,200 to 3,600
operations/s, but running operations were over 1 s old instead of 0.25 s. Without a limit per round, and so without shedding, they had 1,900 to 2,200 and 287 MiB.

Not tried: a `Retry-After` that grows with the backlog, which no client honors yet.

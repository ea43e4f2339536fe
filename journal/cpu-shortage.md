# Machines that are short of CPU time

## Problem

The standard fleet stayed overloaded without any fault ([fleet-after-packs.md](fleet-after-packs.md)). Its ten nodes share 8 cores with their network and
with other tenants. The load simulator gave each node a core, and its links carried small messages for free.

## The model

With `--cores-per-node`, the runnable nodes of a machine and its network (0.2 cores for each node) share the cores that other tenants leave. Threads and link
slow down by the same factor, which is updated every 50 ms. Each message also takes the link as long as 4 KiB would: at that size, 0.4.0's 140 MB/s and the
110 MB/s of `1f4e768c` cost a machine about the same. A new store connection costs four messages and two round trips. The fault `cpu_shortage` draws the
stolen fraction of each machine anew every few seconds.

The model does not have the pauses of a virtual CPU, or the handshakes between peers. It slows the fixed work that a node times, which real sharing would not.

## What grew with the delay

The counters of the real run showed the largest cause. Its 3.4 million repeated operations were fences of ids (S110): about 90 for each fence, in every window of 8 s.
A slow witness round ended a lease, and each retry repeated the whole fence. The other causes showed in the model.

| Work | Cause | Remedy |
|---|---|---|
| Packs | The bypass began at a queue of 20 ms and lasted 5 s, although a pack costs a store write. | It begins at half a base latency, and lasts 1 s. |
| Hedges and read-backs | They join the queue that has delayed the first copy. | None while the median call waits 15 ms. |
| Pings | A silent peer got one every 150 ms, whatever the round trip. | The delay grows with the recent transit, by at most 1 s. |
| Test writes of the store path | Each suspicion cost up to six writes of 256 KiB, even if most peers had a backlog too. | No test unless most peers are healthy. |
| Moves | A leader paused them only while a write was late at that instant. | None for 5 s after a late write, or while a third of the peers have a backlog. |
| Degradation | It lasted 30 s after the shortage, and its callers overloaded the next machine. | A slow thread is tested again after 5 s. |

## Each change's own gain

All figures are simulated, with seeds 1 and 2. These are of `cpu_shortage --stolen-fraction 0.45 --duration 10`, and each row adds to the one before.

| Change | Publish p99 in ms | Packed payloads a second | Store requests a second |
|---|---|---|---|
| None | 478, 407 | 601, 524 | 2,893, 2,829 |
| Pings, test writes, moves, and a bypass from one base latency | 458, 489 | 142, 151 | 2,282, 2,360 |
| No hedged reads or read-backs on a busy link | 350, 488 | 150, 155 | 2,443, 2,125 |
| No early hedges either | 319, 408 | 140, 144 | 2,411, 2,175 |

With the second row alone, half a base latency gave 440 and 422, and no bypass 458 and 481. Without a shortage, hedges gain about 20 ms: `limited_links` had 220 to 226,
231 to 242 without hedged reads, and 241 to 246 without early hedges. So they end at a standing queue, not on a busy link.
The test writes fell from 0.9 and 1.2 to 0.4 and 0.2 a second in `cpu_shortage`.

The largest gain came later, from the [one background pack](flow-control.md#the-backlog). In `cpu_shortage`, the p99 during the fault fell from 6,400 and 6,700 ms to 1,500 and 2,500,
and it is usual again when the fault ends. The merges wait instead, for up to 5 s at their p99.

## One starved machine

In a later run of the fleet, three machines had 3 of the 3.8 cores that they needed. Their threads were hardly late, but their calls queued for a median of 100 to 330 ms,
against 15 to 50 ms elsewhere. Their writes took three to six times as long, which is below or near the factor of the store path's test. So they kept their tables for 15 s and more.

A node now also degrades itself after such a queue. The nodes of a machine wait for different times, so that some stay if the first have freed enough CPU time.
In `starved_machine`, the other callers' p99 in the last 5 s is 206 and 205 ms, instead of 1,588 and 1,600. That of its own callers is 209 and 222, instead of 2,334 and 3,142.
Shedding only its tables was not built: the callers of one machine are 3% of the fleet's calls, and would still decide its p99.

## Corrections from the real fleet

| Observation | Change |
|---|---|
| Machines with a median transit of 90 to 130 ms kept their tables, and healthy ones had 6 to 45. | The threshold is 75 ms instead of 100. |
| Without any hedge, their log writes had a p99 of 1.4 to 3.9 s. An earlier run with hedges and the same median had about half of that. The model loses no packets. | Only the first hedge is omitted. |
| One starved machine of the store made 26 nodes degrade themselves. | The second and third test writes get the whole timeout. |
| In a rolling restart of ten nodes a second, each was down for 10 to 20 s. | See below. |

None of these changes has run on the fleet. A simulated restart takes 3.2 s: 1.4 for the moves, 1.0 to close the log, and 0.8 to start, in about 35 serial round trips.
On the fleet many of them need a new connection, the node first waits up to 10 s for its running calls, and it waited up to 2 s for 25 peers, 16 of which were down.
It now waits for no peer if it knows 16. A caller whose leader has announced its exit reads the binding, instead of pinging several successors on new connections.
Shards below a load of 10 no longer return to their writers. Handing over during the wait for running calls was not built. The handshakes of the new mesh remain:
ten restarts a second cost about 36 cores.

## Open

- With the last changes, `starved_machine` recovers after 4.25 s with seeds 1 and 4, and 6 s with seed 2. With seed 3, the last 5 s still have a p99 of 404 ms. In a fleet of 16,
  the calls to the starved machine can be most of a healthy node's recent samples, so that node reports a backlog too. One sample for each peer and interval should correct that.
  For the same reason, ending a degradation once half of the peers have a backlog failed: the node returned just as it had handed its tables over.
- Seed 3 of `cpu_shortage` has one seal, and a p99 of 11 s during the fault. Its cause was not traced.

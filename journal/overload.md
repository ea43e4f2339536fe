# A leader with a backlog

The window, the batches, the queue and the size limit of this page were replaced by [admission.md](admission.md).

## Problem

With 300 nodes at 40,000 parts/s, the shared table takes 4,800 operations/s. When its leader was killed, the
successor never caught up: p99 25 s, and 16,476 operations unresolved. The outage of 1.5 s leaves only about
7,000 operations, and the leader's thread was about half idle at that rate. So something made an operation more
expensive while there was a backlog.

All runs used the machines of [fleet-scale.md](fleet-scale.md). *Small fleet* means 101 nodes with 30% of their
load in the shared table, which then has the same rate. Each figure is one run. A starved build machine showed
nothing: there every version collapsed before the kill.

## Steps

| Change | Result |
|---|---|
| The first guess: the successor drowns in bytes, and hundreds of pollers make the store throttle the binding. Operations that wait for a leader upload packs, waiting nodes ask the claimant, and delayed reads share one probe. | Wrong, or not enough: p99 36 s and 62,054 unresolved. The successor received only about 10 MB/s more than before, used a whole core, and wrote few segments. The changes stayed, and were not measured alone. |
| A queue between the peer thread and the node's thread, which starts 32 requests at a time, and lets short ones overtake. | Small fleet: nothing unresolved, usual p99 after 8 s, worst publish 6.4 s. |
| A faster leader ([node-cost.md](node-cost.md)), and a queue of 2 s instead of 1 s | Small fleet, after 220 s of load: usual p99 after 4 s, worst publish 5.3 s. |
| The final code, 300 nodes, every tenth killed | Usual p99 after 3 s, worst publish 1.9 s. |

The cause was a receive livelock. Each request was posted to the node's event loop, up to 8,000 at a time, and each
step of a write to the store waited behind all of them. So the leader admitted operations at full speed and
committed hardly any. Pings waited in the same queue. When one failed, its node cancelled all its calls and sent them again.

## A lasting overload

One namespace, 300 nodes, parts of 1 KiB with merges and reads.

| Change | Offered | Committed | Notes |
|---|---|---|---|
| The queue rejects operations once it is too long | 32,000 | 7,800 | 1.2 million rejections saturated the peer thread, and the table moved. The former leader then read the binding for each request, 169,000 times. Half of the node's thread went into receipt lookups, which were slow for ids that were seconds old. |
| A window of operations in flight at each sender, batches, one read of the binding, and a filter for receipts | 40,000 | 28,900 | 10,900 rejections, no failed ping, and every operation had an outcome 20 s after the load. The peer thread fell from 0.95 to 0.5 cores. These changes were measured only together. |

A fixed window does not work: 300 senders need 20 operations in flight each, and a single one needs 1,500. So the window
is open until a rejection halves it. The newest waiter goes first, since the oldest one's caller is about to time out.
We did not measure the other order.

## Fewer bytes through the leader

The size above which a forwarded payload becomes a pack used to settle at about 180 KB for the shared table. It now settles
at about 70 KB, so most merge outputs bypass the leader.

| | Before | After |
|---|---|---|
| Received by the leader's machine | 150 MB/s | 90 MB/s |
| Packs | 290/s | 770/s |
| Dollars per million parts | 1.36 | 1.42 |
| Shared table, p50 / p99 in a short run | 134 / 268 ms | 127 / 285 ms |

The latency hardly changes, because the 0.7% of all publishes that become packs take two round trips. The gain is headroom, and
segments whose parts all die in a merge. The leader's emulator shard stayed below 19 GB in five minutes; before, it had
reached its limit of 22 GB after 168 s.

## A killed leader

All ten namespaces of a dead node wrote a release request into its head, one after the other, and then waited 300 ms for an
answer that could not come. A refused connection now skips both. In the simulator a peer commits 0.91 s after a kill at the
median of 20 seeds, and 1.06 s at worst.

The first version trusted any refusal. A firewall or a wrong peer address also refuses, and two quiet nodes would have sealed
each other in a loop. So the refusal counts only within 5 s of an answer.

## What still fails

1,000 nodes that offer 20,000 parts/s of the reference sizes to one table, as the reference workload does at 200,000 parts/s,
get 7,200. Each sends too little for batches, so both of the leader's threads are near saturation and its machine loses packets.
Some nodes suspect it and load the table, the leader releases it after 10 s, and readers that have waited 10 s load it too.
The test bed makes this worse, since those loads come out of the leader's own machine. No answer was wrong.

A ping timeout of 2 s for a leader that asks for batches did not prevent it, and was dropped. Not tried: several peer threads,
a follower that keeps the table loaded, and releasing only to a claimant whose claim stood for the whole delay.

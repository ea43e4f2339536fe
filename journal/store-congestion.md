# Store congestion control

## Problem

Under the limits of a new S3 bucket, scaled to 6 nodes, 3% of the load committed. The nodes sent 16 times the write limit
and 27 times the read limit, because SlowDown was handled like a reset: it brought read-backs, hedges and a pack per
forwarded part. [protocol.md](../docs/protocol.md#congestion-control) describes the result.

## The control law

A node gets 3 to 12 replies a second, and the reference brownout throttles 1% at random. Halving at each SlowDown would
slow a brownout, so it was not built. The limit instead follows a target fraction that falls with the limit.

`RateControllerTest` runs 300 controllers against one token bucket. The table gives the share of the fourth slowest node,
relative to an equal share, after two minutes.

| Law | 3,500 a second | 1,000 a second |
|---|---|---|
| Target 0.015 + 0.07 / sqrt(r + 1), constant gain | 0.20, and still falling | 0.33 |
| Target 0.012 + 0.3 / (r + 3), a lower gain near the target, and a later probe | 0.55; 1.035x sent | 0.44; 1.063x sent |

The first law probed for spare capacity after a run of successes that was only 1.5 times the mean, so lucky nodes ran away.

A node learns only from its own replies, so it recovers slowly from a very low limit. After 5 s at two requests a second per
node, 32 controllers were still at a third of their demand 40 s later. Keeping part of the run of successes across a throttled reply
gained at most a tenth, in seven variants. Sharing the evidence between nodes was not built.

## Steps

`deed-load-sim`, publish p99 in ms, seed 1. Each row adds to the one above, so a gain is that of its step alone, in that
order. No step was removed from the final design and measured again.

| Step | 3,500 writes | 1,000 writes |
|---|---|---|
| None (6 nodes, 20 s, with the onset) | 21,364; 3% commits | |
| Limiters, permit before the batch closes, no read-back | 780 | 28,839; 74% commits |
| Oldest retry first, no new segment while two are throttled, gain per request, no takeover of a throttled leader, permits for head reads | 624 | 5,142; 99% commits |
| The second law | 479 | 5,972 |
| The same code on 18 nodes for 60 s | 473 | 2,283 |
| A write's cost follows the node's mean size instead of its own | 420; 353 after 15 s | 1,570; 1,131 after 15 s |

With its own size as the cost, one small write of a head took a second of a slow log's permits. At this point
`store_single_partition.py --duration 60` on real processes had p99 401 ms at the full rate, with 1.05x the write limit and
1.04x the read limit.

Repeated segments then made each acknowledgement wait for a round of reads. Publishes now depend on the read limit too,
which is 18 a second per node. On 6 nodes, after the first 15 s of 60:

| Step | 3,500 writes | 1,000 writes |
|---|---|---|
| Before repeated segments, seeds 1 to 5 | 329 to 508 | 1,160 to 1,420 |
| With them; each slot check waits for a permit | 9,655 to 16,799 | 1,113 to 2,180 |
| A round waits once and borrows the rest, at weight 28; seeds 1 and 2 | 973, 1,705 | 1,448, 1,267 |
| Read proofs 0.5 s apart, and one sampled segment; includes admission by credits | 592 to 2,344 | 983 to 1,417 |
| A round of head reads costs a quarter | No gain | |
| Every read of a log costs 1/8, and may overdraw the balance; seeds 1 to 3 | 335 to 373 | 691 to 860 |

Weights order the requests of one node only. All nodes converge to the same limit, so a leader's head reads got no more of the
bucket than the data reads of a node without a log. A lower cost is the only precedence that needs no coordination.

In the first 20 s the nodes send 1.11 times the write limit and 1.26 times the read limit, which misses the target of 1.1. A limiter
starts only after about five throttled requests, so that a brownout does not start it. Afterwards they send 1.03 and 1.08 times the limits.

## Deletes

Each deleted key counts as a write, so a flat backlog takes half of the limit, from one node. A saturated bucket admits only a
few keys of a batch of 1,000, so limited batches are small.

| Minimum delete rate | `throttled_collector` |
|---|---|
| 1.2 times the creation rate of the last round | That rate predates the limit and exceeds it. 93% commits, p99 15 s. |
| The same, but it falls while over 25% are throttled | 99.5% commits, p99 1.6 s |
| 1.5 times (kept) | After 120 s, 0.44 to 1.13 times the objects remain. |

Stored bytes rise for a while although the objects do not, since the old garbage is small segments and the new is large ones.
While deletes run, the logs have less than half of the limit, and p99 is above 1 s.

## One write a second per key

`key_write_limit`, the slowest first commit: 22 s while each of 40 tables waited for its release request in one head; 5 to 7 s
once that request had a timeout; 2.1 s once throttled writers of a key read it back. A run in which the paused leader is sealed
still takes about 8 s. `limited_head_writes` on real processes takes 3.1 s, against 1.8 s without the limit.

## Slow links

Progress alone did not stop duplicates: on a full link a new transfer shows none for seconds, and 24 reads of 1 MiB took 61
requests. Large transfers therefore have a hedge budget with a burst of 2, and are never overdue while another makes progress.
At 4 MiB/s, a publish of 192 MiB takes 49 s and sends 194 MiB.

# Faster read proofs, and reads without one

A resolve under load took 57 ms, against 25 for one GET. It waited for the next round, and then for the slowest of four GETs: the head and three slots.
The slot reads stay, since they protect against a process that is restored from a snapshot, and no answer depends on a clock.

## Starting and hedging a proof

A token bucket now spaces the rounds for reads, and replaces the rule that made them wait for a segment's round. Segments have their own spacing, so a read never delays
their checks. A hedge is just a second round, since `SlotTracker` combines the replies of all rounds. These are single runs of `deed-load-sim healthy`, with p50 / p99 in ms.

| Rounds per proof | Resolve | Publish | GET/s | $ per million parts | CPU per part, us |
|---|---|---|---|---|---|
| Before | 54.9 / 96 | 79.9 / 136 | 823 | 0.86 | 1,386 |
| 1, at once | 37.5 / 90 | 79.5 / 139 | 1,299 | 1.02 | 1,470 |
| 2, at the rate limit of 1 | 34.1 / 90 | 78.5 / 140 | 1,676 | 1.15 | 1,545 |
| **2** | 31.8 / 96 | 80.1 / 142 | 1,751 | 1.17 | 1,553 |
| 3 | 29.7 / 89 | 79.0 / 144 | 2,215 | 1.32 | 1,646 |

The target of 30 / 70 is missed. Without merges and races, two rounds give 30.3 / 70.1, so the p99 is probably the wait for an unproven write of the same name.
Three rounds exceed the limit on `dollars_with_transfer`. The second round buys 5.7 ms for 15% more cost and 6% more CPU time. It was [removed later](#sharing-rounds-again).
A zonal log does not hedge: its median fell only from 26 to 23 ms, for twice the GETs in the standard bucket.

With this change, seed 1 of the `zonal` scenario missed its targets, because leaders still moved after the warm-up. The code before it missed them in five of seeds 1 to 9.
The new code missed them in two, and cost the permitted $1.40 in two more.

## Sharing rounds again

The hedged proofs doubled the GETs of [a fleet that lacked CPU time](fleet-after-packs.md), and a GET costs a node about 100 us. A round needs the head and three slots,
so only fewer rounds save requests. A busy log sends a round for each segment anyway, about every 25 ms, and that round proves the waiting reads for free.
So the hedge is gone, and a read waits for the segment's round if the writer expects it within a *sharing delay*. Otherwise it starts a round at once.
These are single runs of `deed-load-sim healthy` with seed 1. The delay is a fraction of the median GET.

| Rounds per proof | Sharing delay | Resolve p50 / p99 | GET/s | $ per million parts | CPU per part, us |
|---|---|---|---|---|---|
| 2 | 0 | 32.2 / 90 | 1,769 | 1.17 | 1,553 |
| 2 | 0.5 | 37.4 / 97 | 1,524 | 1.09 | 1,507 |
| 1 | 0 | 37.2 / 93 | 1,311 | 1.02 | 1,469 |
| 1 | 0.25 | 39.8 / 92 | 1,223 | 1.00 | 1,449 |
| **1** | **0.33** | 40.2 / 95 | 1,179 | 0.98 | 1,441 |
| 1 | 0.5 | 42.8 / 100 | 1,114 | 0.96 | 1,427 |
| 1 | 0.5, and no burst | 44.8 / 97 | 1,042 | 0.93 | 1,416 |
| 1 | 0.75 | 46.6 / 99 | 1,013 | 0.93 | 1,408 |
| 1 | 1.1 | 53.1 / 100 | 850 | 0.87 | 1,375 |

The last row is about the rule of 0.4.0. The curve has no knee: below 37 ms a millisecond costs 90 GET/s, and above it 29. A third removes 62% of the added GETs, and keeps 65% of
the gain in the median. Seeds 2 and 3 gave 39.1 / 95 and 40.2 / 91 ms, at 1,188 and 1,192 GET/s. No setting reaches 30 / 70 ms.
While the node's CPU is scarce, the delay is a whole write latency, so a busy log then sends no round for reads alone.

## Reads with `min_revision`

A receipt has the position of its commit (S147), and a lookup carries it. A leader that has it in effect omits the proof, and a follower answers by itself (S148).
Followers alone would not suffice: one starts only after 2,000 reads, and lacks a manifest until its first resolve.

- The revision of a commit is no instant of a split namespace. So it is refused as `revision` in every namespace, or a program would break at the first split.
- A transaction with two phases has no position. Its shards could report theirs to the home, but a retry finds only the receipt.
- The simulator's history has such a read as a call that started with the commit. Once a run has had a transaction with two phases, a sole shard's listing is checked only by its position.
- The simulator caught both mutants of S148 within 300 seeds. That of S147 has not been run.

## Reading the bytes beside the proof

An HTTP read by name also sends a lookup with the position zero, which needs no proof, and starts to read that version. This costs one more peer request. A second
reply to one request would save it, but the peer protocol has none. The library has no read by name, so its callers pass `min_revision` instead.

## Real processes

`PYTHONPATH=scripts python3 tests/e2e/time_reads.py`, three alternated runs on a 32-core machine with a load average of 26 to 63. The client is in Python.

| Call | Before | After | Target |
|---|---|---|---|
| Resolve | 58 / 109, 59 / 136, 58 / 106 | 36 / 82, 36 / 82, 37 / 93 | 30 / 70 |
| Read of 1 KiB by name | 90 / 169, 90 / 180, 90 / 166 | 48 / 139, 50 / 144, 51 / 141 | 40 |
| Resolve with `min_revision` | | 3.6 / 15, 4.0 / 17, 4.3 / 21 | 2 |
| Listing with `min_revision` | | 3.3 / 12, 3.1 / 19, 3.5 / 16 | 2 |

# I/O threads

## Problem

One event loop did all of a node's socket calls, TLS, hashing and parsing, so a node could not use more than 1.2 cores.

## Options

| Option | Result |
|---|---|
| Several loops that own the connections, with proxies for `HttpExchange`, `ObjectStore` and `PeerTransport` | Not built. It needs three proxies, the migration of connections when the load changes, and a second thread in each check of S92. |
| The loop keeps polling, and hands each transfer and each decoding step to a thread | Chosen. `Stream` is the only place that changes for all three protocols, and each step decides anew. Polling is 1% of the loop's time. |

The loop is busy while it and its I/O threads use 60% of a core. It hands over up to 16 jobs under one lock, and wakes one thread for each 16 unfinished jobs.
A finished job interrupts the loop only if that sleeps. [cold-wakeups.md](cold-wakeups.md) has the later changes.

## Results

**No target was reached in these runs.** The machine had 32 AMD EPYC cores, no hardware counters, and a load average of 28 to 46 from other work, so a saturated
loop often got little more than half a core. Each comparison is one set of concurrent runs of about 10 s, with a TLS store. CPU time is divided by the offered parts, which
understates it for a run with unresolved operations. No run had a violation.

| One node, reference workload | Loop, us per part | Process | Publish p99 of the worst second, ms | Unresolved |
|---|---|---|---|---|
| 4,000 parts/s without I/O threads | 239 | 315 | 9,876 | 926 |
| The same build with them, while being profiled | 236 | 566 | 509 | 0 |
| 3,500 parts/s at a higher load: 0.4.0 | 197 | 240 | 9,896 | 1,804 |
| `b2c28d4a`, which has the I/O threads | 177 | 379 | 13,080 | 969 |
| With the changes below | 156 | 337 | 9,047 | 579 |

With 12 writers and 6,000 parts/s of 1 KiB, the leader's thread took 91 us per part in 0.4.0, and 76 with all changes. Its publish p50 was worse: 256 to 330 ms against 161 to 258.
Peer messages were already written in batches. They are now read in batches too, which was not measured alone.

| One file of 1 GiB, three runs of `bench/cpu/large_file.py`, GB/s | Publish | Read |
|---|---|---|
| 0.4.0 | 0.38, 0.49, 0.58 | 0.54, 0.58, 0.59 |
| I/O threads, and pieces of 2 MiB | 0.41, 0.52, 0.55 | 0.66, 0.69, 0.69 |

A read took 2.0 to 2.7 s of CPU time instead of 1.7 to 2.2. In the profile, cryptography is 32%, socket calls 19% and page faults 15%.

### CPU time per part

| Change | us per part: without / with | Decision |
|---|---|---|
| `operator new` prefetches mimalloc's next free block (four nodes, 600 parts/s) | 1,281 / 1,148, but the unchanged emulator also differed by 7% | Kept |
| The same with huge pages | 1,281 / 1,206 | No further gain |
| jemalloc (six nodes, 800 parts/s) | 1,314 / 1,297 | No gain |
| tcmalloc | 1,314 / 1,228; on one node at 2,500 parts/s, 434 / 459 | Not adopted |
| The prefetch, unsorted long timers, fewer moves of results, and reserved JSON objects. The last three were not measured alone. | 1,654 / 1,587 | Kept |

Version 0.4.0 took 1,470 beside the last pair. So this version is 8% more expensive at that load. Its faster read proofs cost about 12%.

### The wrong guess

We expected the loop to keep a third of its work. Without sockets and cryptography, it is 53% our own code and 23% the allocator, and no function of ours has 4%. A part still has about 610 allocations on one node.
Each of a dozen coroutines between `HandlePublish` and `Executor::Execute` has a frame of 1 to 4 KB, and the samples cluster at the first access to such memory. We infer that the loop waits for cache misses.
The next steps are to flatten those calls, to pass `pb::Reply` by pointer, and to run the HTTP handlers themselves on other loops.

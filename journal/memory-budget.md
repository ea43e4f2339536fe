# One memory budget

## Problem

Version 0.2.0 had separate limits for uploads, request bodies, reads, headers and manifests, and the gateway had a second
copy of three of them. Their sum was above 2 GiB, and listings had none: 1,000 concurrent listings crashed a node under a
limit of 4 GiB. Bodies above 4 MiB each held one of 16 threads, so 16 clients at 1 KiB/s blocked every large publish.

## Decision

`MemoryBudget` is the only limit, and every interface reserves from it through `NodeService`.

| Rule | Reason |
|---|---|
| Each class of use has its own queue and limit, and leaves headroom to the smaller classes. | With one queue, a small publish would wait behind a large part that waits for the store. |
| Requests acquire classes in one order, and an empty class admits any size. | No cycle of waits can form, and no legal request is too large to run. The total can exceed the limit by one request per class. |
| The classes of reads and messages queue their large reservations separately. | A slow client can keep a class from emptying, and a large waiter would then [block all others](bugs/large_read_behind_slow_client_blocks_all_reads.md). |
| A small body and its part share one reservation. | Requests that hold a body while they wait for a second reservation can deadlock. |
| A listing reserves its largest possible page before it runs. | Its size is known only after the memory is allocated. |
| A listing gives that memory up while it waits for a failed leader, and waits with a page of one part. | About 100 such listings held all of it, so a healthy table's took 3.8 s. It now takes 170 to 340 ms. A smaller reservation for all listings would break the limit. |
| Slow clients are disconnected only in a shortage, newest request first. | A fixed minimum rate would fail slow links on an idle node. The oldest requests finish even if every client is slow. |
| A stream discards its read-ahead behind a stalled consumer. | Those bytes can be read again. |

The alternatives in the second column were rejected by reasoning, and were not built.

## Results

One run each, on a loaded machine:

| Case | Result |
|---|---|
| 1,000 concurrent listings of 10,000 parts through a forwarding node | All succeed. Peak resident size is 99 MiB on the leader and 282 MiB on the forwarding node. |
| Publishes of 8 MiB beside 16 uploads at 1 KiB/s | 4 of 4 commit within their timeout of 5 s. |

## One limit for the process

With a `buffer-limit` of 128 MiB, a node reached 467 MiB. The store's replies, manifests, receipts, followers and connections had limits of their own, and
a `cache-limit` above `buffer-limit` was cut without a message.

`PlanMemory` now multiplies every budget by one factor, (limit - 96 MiB) / (2 GiB - 96 MiB). So a node without a limit has exactly its earlier budgets.

| Decision | Reason |
|---|---|
| The budgets stay separate. | One pool for all would let a class of requests starve the log or the collector, and needs an order of acquisition across all layers. The cost is that they rarely fill together, so a node uses 45 to 70% of its limit at its peak. |
| The default is at most 2 GiB. | A node often shares its cgroup with a database or with other nodes. |
| Reservations above the limit of their class share an overdraft. | One batch read of 256 MiB would otherwise end a node of 256 MiB. Without a known limit, it is unbounded as before. |
| A JSON body reserves 80 bytes for each value. | 2.4 MB of `[""],` need about 20 times their size, and reserved 4 times. |
| A limit that is set beside the default `memory-limit` is kept, with a warning if the cgroup is too small. | A program of 0.4 must still start. |
| The library takes a field with its default value as unset. | Programs read those defaults, and both 0 and the greatest value are documented errors. |
| Below 2 GiB, mimalloc returns freed memory at once. | See the table. |

Peak resident set under the mix of `tests/e2e/test_memory_limit.py`, one run each, at load averages of 42 to 70:

| `memory-limit` | mimalloc's delay | Duration | Peak |
|---|---|---|---|
| 256 MiB | 1 s | 15 s | 515 MiB |
| 256 MiB | 25 ms | 6 s | 215 MiB |
| 256 MiB | None | 15 s | 170 MiB |
| 512 MiB | 1 s | 15 s | 711 MiB |
| 1 GiB | None | 15 s | 467 MiB |
| 2 GiB | 1 s | 10 s | 1,194 MiB |

The wrong guess was that scaled budgets would suffice: most of the excess was memory that had been freed within the last second. Returning it at once costs page faults. Two nodes at
133 parts a second each took 1,622 and 1,497 µs of CPU time per part with 512 MiB, against 1,480 and 1,372 µs with 2 GiB in simultaneous runs.
Shortening the delay only when the resident set is high would save that, but needs a thread that polls, and memory can grow by 100 MiB between two polls. It was not built.

These are not scaled: the read-ahead of a takeover, the reads of catalog runs and receipts, the queues of peer connections, and a table of format 3 until its first flush.

A model-run test at 256 MiB then found three gaps, which are now closed. A snapshot was planned as one record outside every budget (399 MiB for 300,000 parts); [a large one is now refused](bugs/snapshot_exceeds_memory_limit.md). Properties stayed resident
(351 MiB for 1,500 tables with 100 KB each); [their tables are now unloaded](bugs/properties_exceed_memory_limit.md). A part of 100,000 files was accepted, and its resolve was `too_large`; [that upload is now rejected](bugs/small_node_accepts_part_that_it_cannot_read.md). It also found that a page of the audit log could be too large for good; pages now have a limit of bytes.

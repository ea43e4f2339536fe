# CPU and memory of one node

## Roofline

The target is 20,000 parts a second per core, which is 50 us per part. The reference sizes have a median
of 10 KiB but a mean of 27 KB. On the test machine (AMD EPYC, 2.6 GHz):

| Step | Cost per part | Source |
|---|---|---|
| SHA-256, at 1.4 GB/s on files of this size | 19 us | `openssl speed -bytes 2700` |
| One copy, and a CRC32C for the block and for the request | 10 us | 9% of the profile below |
| Sending over loopback, including the receiver's TCP work | 16 us | 14% of the profile below |
| Sum | 45 us | 22,000 parts/s |

So on this machine the target leaves 5 us for everything else. The node measures about 115 us.

## Profile

`perf record deed-library-bench publish --parts 60000 --concurrency 400`, `express` model:

| Share | Where |
|---|---|
| 25% | The product's own code; no function above 1% |
| 23% | The allocator: about 330 allocations per part |
| 20% | SHA-256 |
| 14% | The kernel |
| 11% | `memmove`, other libc, and CRC32C |
| 4% | libprotobuf |

Callgrind counted about 150,000 instructions per part besides hashing, in 66 us of user time: the cost is
cache misses. An operation's messages and coroutine frames are written, left for a store round trip while
hundreds of others pass, and touched again.

## Tried

| Change | Result |
|---|---|
| Buffer `RAND_bytes` (7,000 instructions per id), compress receipts without parsing them again, a fast path for ASCII names | Together, alternated three times on a quiet machine: 6,790 to 8,720 parts per CPU-second before, and 8,360 to 9,010 after. The ranges overlap. They were not measured one by one. |
| Pin the process to one core, so that no memory moves between cores | 8,400 to 8,700, against 7,800 to 9,200. No gain. |
| `MIMALLOC_LARGE_OS_PAGES`; no decommit | No gain beyond the noise. |
| jemalloc; tcmalloc | 8,500 to 8,900; 8,700 to 8,800; against 8,100 to 8,600. No gain beyond the noise. |

Not tried: protobuf arenas for requests and segments, or flat records that are never parsed. They would
remove most allocations, which is the one large item left. If all of the allocator's share went, the node
would reach about 11,500 parts/s per core (extrapolated), still short of the target.

## Memory

A leader of 100,000 parts with 3 million files holds about 320 MiB of state, but took 540 to 580 MiB.

| Change | Resident |
|---|---|
| Snapshots share large manifests instead of copying them | 543 to 549 MiB, against 536 to 558: no gain, because a growing namespace writes deltas. It matters when a snapshot is due. |
| Deltas are serialized without a copy of their changes | 427 MiB. Each of the 8 worker threads had kept its freed copy. |
| A checkpoint after 8 MiB of records instead of 16 | 372 MiB |

Those runs had 300 operations in flight. With 2,000 in flight, and after mimalloc was told to keep freed memory
for 1 s ([fleet-scale.md](fleet-scale.md)), the leader is back at 548 to 588 MiB while it publishes at full rate.
The two causes were not separated.

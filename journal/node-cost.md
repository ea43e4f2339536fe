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

## The leader's thread

One namespace must take 40,000 parts/s, which leaves its leader's thread 25 us for a part and its share of the
merges and resolves. The fleet's machines are about half as fast as this one. The benchmark reports that
thread's CPU time per part:

```sh
bench/library/run.sh s3 'forward --parts 300000 --part-bytes 1020 --concurrency 10000 --writers 8'
```

**Roofline.** A part of 1 KiB puts about 2.6 KB into the log: its bytes, its manifest, and the manifest again when a
merge removes it. Checksumming and sending that takes about 2 us, and two searches of the tree of names about 2 us.
The rest is decoding, planning and scheduling. The profile was flat, and 19% of it was one instruction: the
allocator's load of the next free block. So the aim was to touch fewer cold cache lines.

The changes were measured on a machine with a load average of 25 to 80, by running the two builds at the same
time (120,000 parts, 3 writers, two or three rounds). Compare only within a row.

| Change | Before | After |
|---|---|---|
| A part is one allocation that holds its serialized message. Changes share it, the log splices it, and the planner searches the state once for each name. | 53.1 to 54.4 us | 44.5 to 46.5 |
| The reply is serialized, and the request and three coroutine frames are freed, before the store round trip instead of after it. | 42.6 to 46.0 | 32.5 to 33.5 |
| A resolve finds unproven edits by hash and recent removals by segment, instead of scanning both. Names up to 31 bytes are inside the tree's nodes. Timers are inserted with a hint. | 30.0 to 30.3 | 27.9 to 29.3 |
| A batch reserves its predecessor's size and shares its bytes with the checkpoint. An operation takes its receipt from the record instead of parsing it again. | 27.9 to 32.6 | 25.8 to 31.3, and 1.3 to 2.1 less in each round |
| A wait for a segment starts its timer only if it lasts, and replies reach the connections' thread in batches. | 35.7 to 37.7 | 34.3 to 35.3 |
| A call is interrupted by its node's shutdown without a second coroutine, and `Race` spawns one side. This is the *writers'* thread. | 60.5 to 60.9 | 48.6 to 49.0 |

The changes within a row were not timed apart. In the profile, the search of names fell from 9.8% to 6.8%, and the
table of locations, whose keys no longer point into parts, from 5.2% to 3.7%. That table is active only after the
first collector interval; add `--collector-interval 2` to include it. Page faults had been 10% of a short run.

We expected most from the serialized parts, and got more from freeing the request early, which is 20 lines. The
serialized parts also took a node that publishes 50,000 parts from about 210 MiB to 116 MiB, together with the changes to
checkpoints and worker threads of the same period.

| Not adopted | Result |
|---|---|
| The planner fills in the locations of a payload, so that a part is serialized once instead of twice | The profile suggested 3%, but four rounds differed by -1.2 to +0.5 us. The cache misses moved to the next access. |
| Huge pages; tcmalloc | 35.6 to 36.6 us; 35.8 to 36.9; against 35.0 to 36.0. With tcmalloc the writers took 105 us instead of 70. |
| A per-thread LIFO cache of freed blocks in front of mimalloc, so that short-lived objects reuse warm lines | 3% to 10% less in each of four rounds. It is a second allocator to maintain. |
| Prefetching mimalloc's next free block | 3% to 7% less. It depends on the allocator's internals. |
| jemalloc, whose cache of free blocks is an array | 8% to 14% less on the loaded machine, and 21.5 to 22.3 against 21.7 to 23.2 us on a quiet one. The memory limits were tuned and measured with mimalloc. `LD_PRELOAD` selects it. |

What remains, as shares of the thread: applying the change 17%, planning 15%, decoding and validating 15%, CRC and
sending 10%. No function has more than 8% by itself, apart from the allocator (20%). Not tried: an arena for
the request, about 3% by the profile; decoding on the connections' thread, which is at 0.5 cores on the fleet and would
hand over 20 cold objects instead of one; and a request format that carries many operations and needs no parsing, the
only change that we see for another factor of two.

### Result

Commits `6956334` and `cfe050c`, alternated five times on a quiet machine with 32 cores; the median and the range.
The first got a copy of the benchmark. The rates are those of a closed loop that includes its start and its drain,
with 8 writers and not 300.

| Case | `6956334` | `cfe050c` |
|---|---|---|
| Leader's thread, with merges and resolves | 37.6 us (35.3 to 42.3) | 22.6 (20.8 to 23.3) |
| Parts/s | 25,200 (22,400 to 26,200) | 39,400 (38,300 to 41,100) |
| Leader's thread, with `--merge-sources 0` | 20.7 us (20.2 to 22.4) | 15.0 (14.5 to 16.5) |
| Parts/s | 40,100 (38,700 to 42,200) | 54,300 (51,700 to 55,800) |
| One embedded node on `express`, parts per CPU-second | 9,380 (8,860 to 9,700) | 9,550 (8,650 to 10,330) |
| Its resident memory | 217 to 227 MiB | 124 to 137 MiB |

So the embedded node gained nothing measurable. Its parts have 27 KB, and the leader's work was a tenth of its time.
Half of that time is on the caller's thread: SHA-256 40% of it, and the allocator 22%. On the node's thread, sending
takes 22%, the request's CRC32C 11%, and execution 15%; the rest is spread over the frames and messages of a call,
which stay allocated during the round trip because it may be sent again. jemalloc gave 10,250 to 10,490 against
9,310 to 10,550. Not tried: combining the blocks' checksums into the request's, which would save at most 6%.

The four changes after `28e161b` gained about 5% in each of two steps on the loaded machine, but the quiet machine does not
resolve them: that commit took 21.7 to 23.2 us in a separate run.

### Receipts under a backlog

On the fleet, an overloaded leader never recovered, although the benchmark above showed nothing. A backlog delivers
ids that are seconds old and in no order. Every run of receipts then overlaps every id, and a lookup searched all of
them. A repeated operation decompressed and parsed a whole run, with a new zstd context. So the cost of an operation
rose with the backlog. `deed-receipt-bench` times a table of 600,000 receipts:

| Age of ids, at most | New id, before | After | Repeated id, before | After |
|---|---|---|---|---|
| 5 ms | 1.3 us | 1.2 | 89 | 11 |
| 2 s | 20 | 1.5 | 198 | 11 |
| 10 s | 145 | 1.3 | 417 | 9 |

Each 64 runs share one bit-sliced Bloom filter, so five loads name the runs that may hold an id, for 2 bytes a
receipt. A filter for each run would still cost a cache miss for each of the 800 runs of 10 s, and a hash table of ids
about 16 bytes a receipt; neither was built. Frames of 64 receipts and a zstd context for each thread give the
right-hand columns, and enlarge a stored receipt from 40-42 to 42-45 bytes.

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

# The index: slices instead of levels and lookups

## Problem

The leveled index looked up every changed object. Blob keys are random, so in 900 million blobs each change cost about 1.5
GETs. At 1,700 additions and removals a second, `collector_benchmark` measured 35.7 s of store time, 159,042 GETs and 4.8 GB
per round of 30 s, or $183 a day. A deduplication miss took 86 ms and 5.9 index GETs. A round also held each change in
about 140 bytes, twice.

## Roofline

The index has 900 million entries of 45 bytes, or 40 GB. Garbage may wait 2 hours, so it must be rewritten at most once in
about 80 minutes: 5.6 million entries, 250 MB and 43 PUTs per round. At 40,000 additions and removals a second, a round has 2.4
million changes, which must be written and read at least once: 108 MB more. The measured writes are 260 MB at the low rate.
At the high rate they are 455 MB, of which 96 MB are the candidate list and the marker.

## Designs

| Design | Result |
|---|---|
| Levels with lookups | Measured above. |
| Levels without lookups, where compaction finds the zeros | Not built. About 20 rewrites per change make 50 million entries per round, and a miss still reads 3 levels. |
| Lookups for segments, slices for blobs | Not built. It keeps two mechanisms, and cold segments have the same problem. |
| **One base, pending tiers, and a rotating slice** | 3.6 s, 1,046 GETs and $2.00 a day. CPU fell from 10.6 to 1.4 s per round. |

A slice skips the runs without changes, so a small or quiet pool is still merged whole in each round. The cost is in pools of
medium size. With `collector_benchmark --objects N --rounds 12`, which has 2% blobs and short-lived segments:

| Objects | Design | Store | CPU | Requests | Written |
|---|---|---|---|---|---|
| 900,000 | Levels | 1.28 s | 0.70 s | 1,343 | 10 MB |
| 900,000 | Slices | 1.26 s | 0.61 s | 1,168 | 18 MB |
| 9 million | Levels | 1.56 s | 0.65 s | 2,469 | 8 MB |
| 9 million | Slices | 2.06 s | 0.83 s | 1,203 | 40 MB |

At 9 million, garbage also waits about two rounds longer.

## Deduplication

Summing 160 tiers would cost 160 GETs, so S17(c) now accepts any unmerged entries that add bytes. In return, an object is a
candidate only when it has no entry at all. The model's mutants `TRUST_MERGED_ENTRY` and `CANDIDATE_WITH_ENTRIES` show that both
halves are needed. Filters then need only the positive entries.

The block indexes of the base take 37 MB and change with each pass, so a node would often read one before the block. Instead it
reads 4.5 standard deviations around the hash's expected position, and searches these bytes without decoding them. Only a match
takes the verified path. A miss costs 1.15 GETs and 30 ms. The 0.15 are the tiers' filters and their false positives.

With the two trailer reads that is 3.15 GETs, and the target was 2. A filter would take 1.1 GB on each node. Dropping one trailer
read gives 2.15. Both variants ran once, with `deed bench --nodes 4 --rate 200 --duration 95` and `large_parts.json`. They drew
201 to 213 large parts, so the shares are only roughly comparable.

| Generations read | Blob bytes that were not uploaded | Uploaded into an existing key |
|---|---|---|
| **Both** | 34% | 47 MB |
| Only the previous one | 9% | 1,085 MB |
| Only the current one | 29% | 32 MB |

Neither reaches 2. The last stores a duplicate twice whenever a round starts between the copies. The read costs $0.40 per million
blobs, and a million copies of 2 MB cost $46 a month, so it stays.

## What failed

- The slice was first 1/160 of the current base. After a large drop the base shrinks during the pass, so the pass took
  longer than its bound, which a test found. The size now holds until no tier is pending.
- Filters first depended on the size of the whole base. A pool of 9 million segments and 180,000 blobs then paid 0.73 GETs
  per miss instead of none. They now depend on the number of blobs.
- A few hundred simulator seeds caught neither new mutant, because the loss needs a rare race. An oracle now checks at each
  commit that no listed object has an entry.

## Rounds under churn

In `reclaim_churn`, one of 300 nodes is always down, one paused and one cut off. The target is that stored bytes rise by a factor of
at most 1.5 in 90 s. An object waits 2.5 rounds and the retention period, and rounds take 11 s instead of their interval of 5 s.

| Design | Rounds | Factor, seeds 1 to 5 |
|---|---|---|
| **A round waits for every log** | 6 to 10 | 1.95, 2.21, 2.14, 1.66, 1.71 |
| The seal's timeout omits the writer's delay, which the wait has covered | 7 to 10 | 2.23, 2.22, 1.75 (three seeds) |
| A round commits without the logs that lag, and condemns what the round of its least `min_epoch` could | 10 to 13 | 1.89, 2.72, 1.85, 1.75, 2.17 |

The last is `bench/alternatives/lagging-logs.patch`; its model passes with 32 million states. A prototype gave 1.37 on the first seed,
which looked like a success, and 2.15 and 2.27 on the next two. The factor compares two instants, so it depends on the phase of the
deletions. More rounds gain nothing, because each condemnation still needs an answer or a seal from every log.

With 30 nodes, a tenth of which are failing, the factor is 2.0 after 150 s, 2.5 after 600 and 900 s, and 2.8 and 3.2 after 1,200 s.
Without faults it is 1.13 after 1,200 s. It returns to 1.6 within 200 s after 1,000 s of faults; that remainder was not traced.

[Shorter rounds](faults-and-p99.md#reclamation-under-churn) have since met the target.

## Rounds in a throttled bucket

`throttled_collector` gives three nodes 35 writes a second. Deletes take about 30, the actor's node is at the floor of its write limit,
and a round's sequential writes take 8 to 15 s. Letting the collector's writes overdraw the limiter, at 1/512 of the cost instead of
1/32, raised the rounds in 120 s from 10-15 to 18-26. But the stored bytes ended at 0.8 to 3.4 times their start, against 1.1 to 2.6,
and the longest pause in the deletions stayed at 5 to 7 intervals. It was reverted. The number of objects falls in every seed.

## Memory in a large drop

In a drop of 5 million real blobs the actor's node grew from 168 to 759 MiB, against a target of 512. In one of 10 million, with the
tables on the same node, it reached 1,350 MiB.

Samples of a drop of 2 million showed that the memory rises within each round and returns after it, with a peak of 309 MiB. heaptrack
on `collector_benchmark`, with 900,000 removals in a round, attributed the collector's heap at its peak as follows:

| Use | MiB | Bound |
|---|---|---|
| Output runs that are being built or uploaded | 54 | 5 per output, of 8 MiB |
| Sorted changes | 38 | 4 million changes, tested only between the checkpoints of 32 logs |
| Runs that were read | 15 | `merge_buffer_bytes` |
| The batch | 4 | Fixed |

So only the changes grow with a drop. A round now spills them to the store after each half million, with the code of fsck, and merges
the spills like corrections. The root lists them as superseded. Also, at most 8 reference sections are decoded at once, instead of 128;
by calculation those took up to 400 MiB, and the effect was not measured. A lower limit per round was rejected: at 40,000 blobs a
second a round has 2.4 million changes, and an incomplete round condemns nothing.

| Case, one run each | Before | After |
|---|---|---|
| `collector_benchmark`, 5 million objects, 900,000 removals in one round: heap | 90 MiB | 82 MiB |
| The same with 3.6 million removals: heap, store time | 249 MiB, 4.4 s | 147 MiB, 5.9 s |
| 90 million objects, 40,000 added and removed a second: heap, store time, requests per day | 243 MiB, 8.0 s, $2.70 | 122 MiB, 9.8 s, $3.20 |
| A real drop of 5 million: peak resident memory, time, publish p99 | 759 MiB, 169 s, 1.03x | 422 MiB, 169 s, 1.07x |

The last row is not a controlled comparison. The servers were restarted before the second drop, and one node purged all tables, so
its rounds spilled only five times. The first run was not sampled, so the spill may explain only part of the difference.

Two things remain. The resident growth within a round is about twice the benchmark's heap. We suspect that mimalloc keeps the buffers
of 8 MiB that one thread allocates and another frees, but did not verify it. And the node that receives the drops of unloaded tables
loads them all: 320 MiB for 2 million blobs, and 678 MiB for 5 million. A purge from checkpoint sections, without a load, would
bound that. It was not built.

## Two slices

With one cursor, [the blobs delayed the deletion of all other objects](bugs/blobs_delay_deletion_of_segments.md) by up to a whole pass.

| Option | Verdict |
|---|---|
| Merge all changes of segments, checkpoints and packs in every round | Rejected by reasoning. Removals of old parts can touch any number of runs, so a round would have no bound. |
| A second slice that always starts at the first key after the blobs | Rejected by reasoning. It needs no stored cursor, but old packs could use it up before the segments. |
| **A second slice with its own cursor** | Chosen. A round merges at most twice as many entries. Pending runs of format 3 may span both ranges, so one cursor serves both until they are merged. |

[volume-targets.md](volume-targets.md#the-backlog) has the runs before and after.

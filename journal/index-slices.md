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

With the two trailer reads that is 3.15 GETs, and the target was 2. Reaching it needs a filter of 1.1 GB on each node, or
dropping the read of the current generation. Then replicas that publish the same part at the same time would each upload it.
Neither was built.

## What failed

- The slice was first 1/160 of the current base. After a large drop the base shrinks during the pass, so the pass took
  longer than its bound, which a test found. The size now holds until no tier is pending.
- Filters first depended on the size of the whole base. A pool of 9 million segments and 180,000 blobs then paid 0.73 GETs
  per miss instead of none. They now depend on the number of blobs.
- A few hundred simulator seeds caught neither new mutant, because the loss needs a rare race. An oracle now checks at each
  commit that no listed object has an entry.

## Rounds under churn

In `reclaim_churn`, one of 300 nodes is always down, one paused and one cut off. Rounds take 11 s at an interval of 5 s, and stored
bytes rise by a factor of 1.7 to 2.1, against a target of 1.5. Deletions pause for 3 intervals, or 5.8 if the actor's node is hit.

A round could commit without a lagging log, and condemn the candidates that are older than the least `min_epoch` of its cut.
That was not built. By estimate it saves 6 s of a delay of 48 s, and no pause, since each condemnation still waits for every log.

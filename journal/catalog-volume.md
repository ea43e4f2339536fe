# The catalog at volume

[Catalog runs](catalog-runs.md) had never held more than 600,000 parts. All figures here are single runs of real processes on the `s3` model, on 32 cores that
other builds loaded to between 25 and 85. [volume-targets.md](volume-targets.md) has the final ones.

## Seeding

| Option | Verdict |
|---|---|
| Publish the parts | Rejected. The emulator needs 320 bytes for each object, so 90 million blobs take 29 GB without their bodies. |
| Synthesize bodies whose SHA-256 is the key | Rejected. A listing in key order would need the sorted hashes in memory, and the index an external sort. |
| Hashes that rise with a blob's index, and bodies with valid block checksums | Chosen. A blob takes one bit, and any process can write any range of the index. `fsck --verify-data` cannot pass. |

The tables are stored as unloaded ones, so the seeder writes no log. The first attempt failed because a pool cannot be created in a prefix that has blobs. So they appear on a request.
90 million blobs took 124 s and 122 s of CPU. The pool of 900 million has not been seeded yet.

## What grew with the table

| Problem | How it showed | Change | Effect |
|---|---|---|---|
| Each shard listed a whole page | 20 million parts in three shards took 493 s, and the median publish rose to 148 ms | A shard first gives its share plus five standard deviations. An uneven page is read again. | 399 s and 97 ms. The shards had one leader in the first run and several in the second, and the next row changed too. |
| The scan for an erasure kept 524,288 ranges, and repeated itself for the others | By calculation, 13 to 26 passes over each shard of that table | Above the limit it keeps one telescoping checksum for each object, and a second scan measures only the objects that this does not show to be filled. | At most two scans, unless over 524,288 objects are unfilled. Not timed by itself. |
| Writers could outrun the flushes | By reading | They wait above a limit. Adopted parts do not count, or a table of format 3 would be unwritable until it is flushed. | A test with slow packs stays within the limit, and a small table of that leader does not wait. |
| A table with over 16 MiB of runs was never unloaded | By reading | Its idle timeout grows with its runs instead, since the unloading scans them. | |
| Placement counted only resident parts | By reading | It counts the indexes of the runs too. | Not measured by itself. Six tables of 500,000 parts end on one node with 361 MiB, after one peak of 1,099 MiB. A takeover still ignores memory, but the cache bounds it. |

## Uploads for a part of 200 files

60,000 parts with 1.6 KB of data were published at full speed. The target is 25 KB, half of what 0.4.0 uploads.

| Variant | Segments | Checkpoints | Runs | Total | Publish p99 |
|---|---|---|---|---|---|
| Before | 43.8 | 8.0 | 15.0 | 66.9 KB | 150 ms |
| Compact file lists (chosen) | 28.0 | 7.0 | 14.1 | 49.3 KB | 164 ms |
| The same without repeated segments | 11.1 | 7.0 | 14.3 | 32.6 KB | 256 ms |

**The target is missed.** The 200 hashes alone take 6.4 KB, and are written six times: three times in segments, once in a checkpoint, and in both copies of a run. Without
repeats the tail is longer, although that run also had a higher load. The paths are a zstd frame of their own, so a compressed block stores equal lists once.
Only a file list that is stored with the data, instead of in the records, would meet the target. The planner would then need reads for derived parts, so that was not built.

The compact form broke the disk cache, which had been written meanwhile and parsed the list itself. A node with a cache directory aborted at a small part of 16 files.

## The repacker

One node gets 700 parts of 200 files a second for 120 s, with an erasure period of 10 s. The target is 610 relocated parts a second. Each row adds to the one above.

| Change | Parts/s | Load average |
|---|---|---|
| Before, by [erasure.md](erasure.md#relocation-rate) | 224 | 31 to 41 |
| Compact file lists | 228 | 35 to 41 |
| A relocation reads the blocks of 512 parts at once | 230 | 65 to 86 |
| A scan reads ahead by the square root of each tier's share; the repacker's own packs leave its index first; records have span mappings | 275 | 49 to 57 |
| A compaction uploads a run while it merges the next | 590; 468 | 37 to 56; 56 to 63 |

**The target is missed.** With 2,000 files, the last build relocates 34 parts a second, for a target of 110.

The first guess was that the records were the limit. A timeline of the counters showed otherwise: parts move at 900 to 1,000 a second, but only in a quarter of the time. The index of
64 MiB holds 13 s of this load, so scans move most parts. Each period then reads the table three times and rewrites all its runs, and this test has 8,640 times as many periods as the default.
In one period of 42 s without further load, and before the last change, 28,000 parts moved in 36 s, or 781 a second.

A span mapping halves the bytes of a relocation's record. The record keeps the old manifest, because a follower needs it for a part that was stored. An index of the repacker with names instead of
manifests would hold 40 times as many wide parts. It was not built, since each review of a pack would then read thousands of manifests.

## A rarely written table

2,000 tables each get a write every 40 s, and the idle timeout is 15 s. The target is 2 PUTs and 100 ms.

| Case | PUTs for each publish | Median |
|---|---|---|
| The second and the third write of each table | 4.0 | 103 ms |
| From the third write on | 0.76 | 73 ms |
| The second and the third, with an idle timeout of 50 s | 0.77 | 72 ms |

So the target is met once a table has been unloaded and woken one time, and missed before. That cycle costs about 7 PUTs, or $0.000035, for each table.
A longer default timeout would avoid it, but every table that is never written again would slow the takeovers for longer. So nothing was changed.

## Many tables

Among 2,000 tables of 200 parts, a publish causes 1.3 KB of checkpoints and 0.8 KB of runs. The target is 3 KB.

Three nodes got 700 publishes a second to 100,000 tables, and the node that led most of them was killed. Each table should commit within 3 s.

| Build | Tables of that leader | Its CPU, memory | p99 of the worst 10 s | Slowest publish |
|---|---|---|---|---|
| This one | 99,998 | 0.5 cores, 880 MiB | 4.4 s | 5.0 s |
| 384 instead of 128 connections for control requests | 88,243 | 0.4 cores, 807 MiB | 2.9 s | 3.7 s |

**The target is missed.** No publish failed, and 2,000 sampled parts resolved. By calculation, the takeover of a table occupies a connection for 0.33 s, so two survivors take about 700 tables a second, which
is the rate of arrivals. More connections were rejected, because their handshakes have sustained the [collapses of the fleet](standard-fleet.md). Without load, the survivors adopt about 170 further tables a
second, so 60% had no leader after 80 s. The root cause is that each table has a binding and a marker to rewrite.

## The collector beside failing nodes

The shorter claim in [collector.md](collector.md#replacing-a-failed-actor) had already fixed this. `NodeFailureTest` passed without a change.

## One implementation of sorted runs

| Piece | Catalog | Collector's index | Receipts |
|---|---|---|---|
| Prefix compression of keys | `src/sorted` | `src/sorted`, with the same bytes as before | None: ids have a fixed size |
| Bloom filter | `src/sorted` | `src/sorted` | `src/sorted`, instead of fingerprints |
| Merging | `src/sorted` | `src/sorted` | A sort in memory |
| Framing of blocks, and their index | `src/sorted` | Its own | Its own, with the checksums of `src/sorted` |

The last row stays, because the runs of format 3 must remain readable. A new framing would add a reader and remove none. The collector also finds a hash by its estimated offset in
uncompressed bytes, and a block of receipts is also their form in memory and in checkpoints. The old filters could be dropped, since a missing filter only costs a read.

# Duplicates of large parts

A duplicate uploaded its files below the pack threshold again, in its segment or as a pack with a random name.
That was 15% of its bytes with the file sizes of `bench/workloads/large_parts.json`
([pack-threshold.md](pack-threshold.md)).

| Option | Verdict |
|---|---|
| A blob for each small file | Measured as a threshold of 0: ten times the cost |
| Look the manifest id up, and clone | The id is known only after the last byte, when a streamed part is already uploaded. It also needs a new index |
| A new kind of object, named by its content | A second copy of S17's lookups, of the index filter and of the sweep, and older readers fail |
| **Store the pack as a blob** | Pins, holds, lookups, the shared write within a node, the collector and fsck apply unchanged, and so does the reader |

Only the first was built besides the chosen one.

## Details

- The name is derived from the hashes of the files, so it needs no second pass over the bytes. The plain SHA-256 of
  that list would also name a chunk whose content is the list, with another payload. So the digest is inverted.
- The repacker ignored blobs, since a part uses all of a chunk. A derived part can use little of a pack. Tracking
  all blobs would decode a large manifest once per 16 of its chunks, so the last four bytes of the name mark a pack.
  That leaves 224 bits of hash.
- A writer used to end its pack when it had to wait for buffer space, so equal parts could get different packs.
  Now a pack ends at 4 MiB, or at 1 MiB when a chunk ends, and the writer reserves room for a whole one.
- A part that has a chunk puts even one small file into a blob. That PUT runs beside the chunk's. A part of up to
  2 MiB with only small files stays in its segment, and takes no further round trip.
- Equal small files in different packs of one part are no longer stored once, because workers hash the packs
  independently. Equal packs are.

## Measurement

`deed bench --nodes 8 --rate 1200 --duration 25 --warmup 2 --workload bench/workloads/large_parts.json`, one run
each at a load average of 37. The runs drew 313 and 271 large parts, so their costs are not quite comparable.

| | Before | After |
|---|---|---|
| Parts up to 1 MiB, p50 / p99 | 98 / 196 ms | 98 / 200 ms |
| Larger parts, p50 / p99 | 307 / 504 ms | 307 / 544 ms |
| Packs with random names | 230 | 0 |
| Blobs found / written / written by two nodes | 458 / 1,102 / 50 | 495 / 1,139 / 32 |
| $ per million parts, without reads | 1.53 | 1.48 |

Of 1,470 MB in duplicate blobs, 97 MB (6.6%) were still sent: another node's PUT of that blob was in flight. The
generator repeats one of its last 16 large parts, here those of the last two seconds, so that share grows with the
rate. Closing the window needs a claim that other nodes can see, which adds a round trip to every new blob.

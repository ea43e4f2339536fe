# The block cache, and reads of many parts

## Problem

A repeated query cost as much as the first. Three columns of 50,000 parts of 1 KiB took 53,000 GETs and 6.3 s, although the
parts lay in under 700 objects: each read planned its requests alone. A scan through the gateway paid two round trips for each
range, the resolve and then the data.

## Design

- **Key.** An extent's SHA-256 and a block index. Stored bytes are immutable, so nothing is invalidated, and clones, renames and
  repacks keep their hits. Only blocks that passed their checksum enter. Each is copied, since a reference would keep its whole reply.
- **Eviction.** S3-FIFO. A hit within a second of the miss does not count, because a scan in unaligned ranges touches each block twice.
- **Memory.** The cache borrows what requests leave free of the node's budget, so the node's bound stays one number, and no request
  waits for it.
- **Age.** A cache would keep erased bytes readable and hide damage. Blocks expire after 5 minutes, and `gc erase` empties all caches.
- **One plan for many parts.** `ReadParts` sorts all ranges by object. After a missing object it resolves and reads again only
  the parts in that object. Above 512 ranges it plans on a worker, so that commits do not wait.
- **Hits on the caller's thread.** A blocking read that is wholly cached takes one mutex for each block, and copies outside it.
- **Gateway.** A ranged GET reads the key's recent version beside the resolve, and sends it if the resolve returns that version.
- **No disk cache.** A node needs no disk, and a file would need its own erasure. [One was added later](disk-cache.md).

## Measurements

[earlier-figures.md](earlier-figures.md#reads) has the current figures. All runs had a load average of 70 to 110 on 32 cores.

| Change, for the query of 50,000 parts | Before | After |
|---|---|---|
| One plan for all parts: GETs of the cold read | 53,000 | 222 to 257 |
| The cache: GETs of the repeated read | As many again | 0 |
| `ResolveParts` in place of 50,000 resolves | 2.3 s (one run) | 0.47 to 0.73 s |

The listing, the resolves and the read run one after another, so the whole cold query still takes 1.4 to 1.7 s. Overlapping them
page by page was not tried; it would also split the objects' shared GETs among the pages.

Four threads that read ranges of 4 KiB reach 2.7 GB/s together, no more than one does. They share the cache's mutex. With 64 KiB
they reach 15 GB/s. A sharded cache was not built.

## The Parquet scan misses its targets

The scan is a chain of dependent ranged GETs. Through the gateway each one needs a linearizable resolve, which is a round trip to
the store (S15). A hit therefore saves only the transfer, and a cold range waits for the slower of two requests.

The other design answers a ranged GET from the key's version of the last 10 s, with no resolve. Three runs each, of 8 files with 8
row groups, beside direct scans of 1.3 to 1.6 s:

| Design | Cold | Repeated | GETs for both scans |
|---|---|---|---|
| A resolve beside each read (kept) | 1.69 to 1.85 s | 1.28 to 1.46 s | 722 to 750 |
| No resolve for 10 s | 1.53 to 1.68 s | 0.30 to 0.50 s | 275 to 276 |

It makes the repeated scan three to four times as fast as a direct one, but a GET after an acknowledged overwrite or delete could return
the old bytes. That breaks the promise that a reader sees every acknowledged commit, so it was rejected. It was a change of three lines
in `PoolBackend::GetObject`: take `guess` as `part` if it is set. An engine that reads a version through the native API needs no proof
for each range.

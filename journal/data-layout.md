# The layout of file bytes, and their path through memory

The current figures and their commands are in `docs/library.md`. [large-parts.md](large-parts.md) and
[duplicate-parts.md](duplicate-parts.md) have the later changes to buffers, packs and reads. All runs shared a 32-core virtual
machine with builds (load average 20 to 48), so differences below about 20% are noise. An option with
no number was rejected by argument and not built.

## Checksums

A query reads a few kilobytes of a 16 MiB chunk, and must never get wrong bytes.

| Option | Verdict |
|---|---|
| SHA-256 of the extent only | A 4 KiB read fetches and hashes 16 MiB |
| A table of block checksums at the end of the object | Two requests per cold read |
| Block checksums in the manifest | 1.3 MB of metadata per 20 GiB part, in the leader's memory and in each checkpoint |
| A CRC32C after each 64 KiB block (chosen) | One request; 0.006% more bytes; 1.2% of the encoder's CPU samples |

A plain CRC accepts any intact block, including one from the wrong offset or the wrong object. So it is
masked with the first four bytes of the extent's hash and with the block index. The mask leaves out the
object's key, so a repacker can copy stored bytes unchanged. The hash is known only at the end of the
extent, so the encoder stores plain CRCs and masks them in place then. A damaged block passes with
probability 2^-32; `fsck` also checks the SHA-256.

## Buffers of the encoder

A writer does not know a file's size in advance, so it does not know whether the bytes will be inline,
in a pack or in a blob, and it should still copy them once.

- One arena per part makes the fewest allocations, but a pack of tiny files between large ones would
  keep one arena page alive per file, outside any accounting.
- A buffer per block of each extent (chosen), sized by the append and doubling up to the block size. A
  small file that arrives in one append takes one buffer. Objects are cords of these buffers.

The encoder takes 18 to 23 us for 10 files of 1 KiB, of which SHA-256 is 9 to 10 us. In the profile,
libcrypto has 50% of the samples and the allocator 17%; no other function reaches 2%. Most allocations
are the manifest's protobuf messages. Preloading mimalloc gave 53,000 to 56,000 parts/s against 44,000
to 57,000: no gain beyond the noise. Writing the manifest's wire format directly would remove those
allocations, but would duplicate `BuildContent`. It was not done, because the encoder runs on the
callers' threads and a purely inline part needs nothing from the node's thread before its commit.

One writer of a large file reaches 85% of the SHA-256 rate on a store without latency (1.12 of 1.33
GB/s). Hashing chunks on several threads would lift that limit; several writers already do.

## Buffer space without deadlock

Chunk boundaries are fixed, so a writer cannot release half a chunk. If writers reserve per append,
32 writers that each hold 8 MiB fill the buffer and wait for each other forever.

| Option | Verdict |
|---|---|
| Reserve per append; one writer at a time may overdraw | Exact, but under contention it degrades to one chunk in flight |
| Reserve a whole chunk before starting it (chosen) | No writer waits while it holds part of a chunk. An idle writer keeps 17 MiB |
| Spool to disk | A node has no disk |

The first 4 MiB of a part must not block, so they are reserved per append and stay reserved while the
writer waits for its first chunk. Enough such writers would starve small parts, which is why parts above
256 KiB leave a sixteenth of the buffer free.

With the `s3` latency model, 11 chunks in flight gave 0.57 GB/s (0.43 GB/s in a run at a higher load).
A 1 GiB buffer gave 0.77 GB/s for 768 MiB of process memory, so the default stays at 256 MiB.

## Deduplication under the collector

The existence of a blob of generation e or e-1 is evidence only while pin e is not stale (S17). So the
order is: pin, look up, hold under the same pin, and start over if the hold is refused. A new object is
held before its PUT, which may then take any number of epochs.

- The index lookup and both trailer reads run concurrently, which costs one round trip per chunk.
- If rounds are faster than lookups, every lookup ends stale. After three, the upload writes without one.
- A lock per hash around lookup and write would limit a file that every part contains to one part per
  round trip. Only the write is exclusive: the other uploads wait for it and then hold its result.

## Reads

Returning sub-ranges of the replies would avoid a copy, but a one-byte range would keep a whole reply
alive. Blocks are instead copied into the result during verification. Results above 1 MiB are allocated
on a worker, so that their page faults do not delay commits. A stream reads 1.5 to 2.7 GB/s without
latency (3.5 GB/s in one run with mimalloc), and 0.62 GB/s with the `s3` model, where its 16 pieces of
4 MiB are the limit.

The first version bounded read-ahead per stream only. Completed pieces have left the node's accounting,
so 100 slow sinks could have held 6.4 GB. The bound is now also per process.

## The probe

Under faults, a 412 can answer a write that won, and a write can win without a reply. So a defect needs
two success replies, or a stored attempt id that contradicts a reply, and a pass needs the rejection of
a write that lost. Everything else repeats the round on a new key. Each check has its own keys, so all
run concurrently: with the `s3` model, 50 seeds took 369 ms of virtual time at the median and 505 ms at
most. With each fault at probabilities 0.3 and 1, 50 seeds each, no correct store was rejected and no
defective one passed.

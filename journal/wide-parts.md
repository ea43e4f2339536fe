# Parts with many open files

## Problem

A column store appends one block to each column's file in turn, and knows no size in advance. A `PartWriter` had one open file, and a tar archive needs each size first.
One writer per column did not help: each reserves a chunk and a pack, so 40 of them on one thread blocked until they failed.

The manifest id depends on the chunk boundaries, so each file must be cut at multiples of 8 MiB. The incomplete chunks of 2,000 files are up to 16 GiB.

## Options

| Where incomplete chunks wait | Result |
|---|---|
| Nowhere: cut an extent whenever memory is short | The manifest id and the deduplication would depend on the load. Not built. |
| In temporary objects of the store | It needs no disk, but each byte crosses the network three times. With 2,000 files, one chunk would be spread over about 150 objects. Not built. |
| In memory up to a quarter of the budget, then in a local temporary file | Chosen. Small parts never use the disk. |

`WidePartWriter` stands in front of the existing writer, and passes it only whole chunks and the ends of files. So the hashing, packing and uploading are unchanged.
Its buffers never wait for memory, and it returns the reservation of a large part after each chunk. So any number of such parts can alternate on one thread.

Over HTTP, one upload per file, joined by the transaction, would need no new state. But each of those bodies would reserve 12 MiB, and small files could share no pack.
So an open upload has one `WidePartWriter`. A file whose request has failed keeps the upload from finishing until it is sent again. Dropping that file instead would let a
delayed duplicate of a request remove an acknowledged file without an error.

## Measurements

`bench/library/run.sh s3 'large --parts 1 --files F --part-bytes N'`, without and with `--interleaves-files`, which appends 64 KiB to each file in turn. Each ran once, at a
load average of 40 on 32 cores.

| Part | Sequential | Interleaved | Peak memory of both |
|---|---|---|---|
| 2,000 files of 1 KiB | 0.18 s | 0.20 s | 26 and 27 MiB |
| 2,000 files of 1.5 MiB | 0.58 GB/s | 0.38 GB/s | 409 and 411 MiB |
| 40 files of 75 MiB | 1.36 GB/s | 0.95 GB/s | 404 and 556 MiB |

Files below one chunk cannot be uploaded before they end, so their transfers do not overlap with the writing. The excess of the last row over the limit of 448 MiB was not profiled.

One Python thread with a connection for each file took 1.4 s for the first shape over HTTP, and reached 0.20 GB/s for the second, at a load average of 78. The node peaked at 572 MiB.

# The rate of large parts

The target is 80% of the lower of the hash and network limits. With the `s3` model, a file of 4 GiB went in
at 0.53 to 0.55 GB/s and out at 0.57 to 0.59. `docs/library.md` has the current figures and their commands.

All runs shared 32 cores with other work (load average 19 to 72), and most rows are one run. The best of 100
trials of SHA-256 on one core was 1.1 to 1.85 GB/s, usually 1.45.

## Roofline

The model limits one connection to 90 MiB/s, and not their sum. So the limit is the bytes in flight over the
time for which each stays, and a blob stays until its PUT is proven.

| Chunk | Fill and hash | Lookup (slower of two GETs) | Transfer | PUT | Sum | GB/s with 192 / 320 / 384 MiB |
|---|---|---|---|---|---|---|
| 16 MiB | 15 ms | 38 | 178 | 68 | 299 | 0.62 / 1.07 / 1.29 |
| 8 MiB | 8 | 38 | 89 | 68 | 203 | 0.95 / 1.61 / 1.94 |
| 4 MiB | 4 | 38 | 44 | 68 | 154 | 1.28 / 2.15 / 2.59 |

The last chunk and the commit add about 0.3 s to a part. One thread that copies, hashes and checksums reached
0.90 GB/s under load, a second limit. The node's thread spends about 0.45 s per GB on loopback, a third.
A node must stay below 512 MiB while it publishes a part of 20 GiB and reads it back.

## Writes

| Step | Publish, GB/s | Peak after the publish |
|---|---|---|
| Before: 16 MiB chunks, a limit of 256 MiB, of which 192 for large parts | 0.55 | 217 MiB |
| Only a limit of 512 MiB | 0.75 | 418 |
| Only 8 MiB chunks | 0.76 | 216 |
| Hashing on workers; 16, 8 and 4 MiB chunks with 256 MiB | 0.53, 0.82, 0.93 | 217 to 219 |
| The same with 384 MiB, of which 320 for large parts | 0.90, 0.82 to 1.16, 1.19 to 1.25 | 343 to 394 |
| 8 MiB chunks, 384 MiB, and the PUT's CRC32C on the worker (a lower load too) | 1.30 to 1.40 | 352 to 357 |
| **The same with 448 MiB** | 1.37 to 1.53; once 0.91 | 420 to 447 |
| That limit on an older pool with 16 MiB chunks | 1.02 | 394; 556 after the read, in the library |

- 4 MiB chunks need less memory, but take four times the PUTs of 16 MiB, and a part of 5 TiB would have 1.3
  million extents. 8 MiB costs $0.69 per TB in requests instead of $0.35, and needs 655,360.
- The encoder only copies now. The upload session hashes each object on a worker, and builds the manifest during
  the last PUTs, so `Finish` waits for nothing and the simulator runs the same code.
- A session had 64 objects in flight, which limits blobs of 1 MiB to 0.57 GB/s by calculation. It has 160.
- Rejected without being built: sending the PUT beside the lookup gains a fifth, but a duplicate would upload
  its bytes. A pool of huge pages for the chunks depends on a kernel setting.

With 448 MiB, a read directly after the publish took the node to 494 and 524 MiB. Each stored block of 65,540
bytes was one allocation, which mimalloc rounds to 80 KiB, and the reads touched the unused pages. With buffers
of exactly 64 KiB, the peak was 460 to 488 MiB in six runs.

The larger buffer costs more with many writers: 40 concurrent publishes of 40 MiB take a node to 709 to 813 MiB,
where version 0.1 was documented at 480. The excess over the limit was not profiled.

A wrong guess: runs at 0.40 GB/s looked like a limit in the node. The emulator had 70% of the samples, mostly MD5
and first touches of pages, and lost its cores to other work; `nice` did nothing across scheduler groups. A
preloaded library that maps its memory in advance and shortens its MD5 gave the last column in `docs/library.md`.

## Reads

A stream delivers in order, so it stalls on the slowest request of its window. The time to cover is the tail
latency, about 150 ms for 4 MiB, and not the mean of 74 ms.

| Window | Request | Read, GB/s |
|---|---|---|
| Before: 64 MiB (HTTP and the CLI had 32 MiB, and 0.33 GB/s) | 4 MiB | 0.57 to 0.62 |
| 192 MiB, with verification on workers | 4 MiB | 1.13 to 1.37 |
| The same with 200 MiB of replies instead of 128 | 4 MiB | 1.30 |
| 240 MiB | 4 MiB | 1.37 |
| 192 MiB | 2 MiB | 1.39 |
| **192 MiB** | **1 MiB** | 1.53 |

Requests of 1 MiB cost $0.38 per TB instead of $0.10. The repacker and fsck keep 4 MiB. Without latency, a stream
went from 1.25 to 1.85 GB/s to 1.35 to 4.0. The window adapts, because a fixed one would hold 192 MiB for each
slow client.

## The CLI through a node

It read a piece of a file and sent it in turns. A thread per piece (`std::async`) made that worse: 5.9 s instead
of 4.0 for 4 GiB. Leaving the last write, or the next read, running on the client's event loop won all six
alternated pairs: publishes of 3.0, 6.0 and 3.1 s against 8.8, 8.8 and 3.3, and fetches of 8.6, 4.1 and 4.4 s
against 9.7, 12.8 and 4.9.

## Small parts, unchanged

The encoder takes 19 us for 10 files of 1 KiB, against 18 to 21 before. SHA-256 has 73% of its samples and the
allocator 8%, so at most 5 us are left. Without store latency, a part of 1,000 files took 10 ms in the library,
15 ms through HTTP and 25 ms through Python. No function of the node has more than 6% of the samples.

## Small parts beside large ones on a limited link

The target is a p99 of small parts within 1.2 times that of the reference workload. A segment gets an equal share of its node's
link with each chunk in flight, so the four chunks of 32 MiB make its transfer five times as long.

`deed bench --nodes 2 --duration 40 --warmup 8`, with `client_bytes_per_second` in `--faults`. Each row ran both workloads at the
same time, at a load average of 75 to 120. The generator lagged by up to 40 ms at p99 with large parts, which the latencies include.

| Link of a node | Parts/s | Chunk PUTs in flight | Small parts' p99: reference, `large_parts.json` | Large parts' p99 |
|---|---|---|---|---|
| 400 MiB/s | 600 | 192 | 157, 207 ms | 0.7 s |
| 100 MiB/s | 300 | 192 | 150, 235 ms | 1.1 s |
| 100 MiB/s | 600 | 192 | 190, 404 ms; 180, 882 ms | 1.7 s; 3.6 s |
| 100 MiB/s | 600 | 2 | 166, 238 ms | 14.7 s |
| 100 MiB/s | 600 | 1 | 177, 798 ms; only 360 parts/s commit | 86 s |

A fixed limit protects the segments, but starves the large parts, so none was kept. A limit that follows the link's measured
bandwidth-delay product was not built.

## Rates of the library and the other interfaces

Unless stated otherwise, measured on a 32-core AMD EPYC virtual machine that ran other work too (load
average 23 to 59), with mimalloc and default options. One core computes SHA-256 at 1.1 to 1.85 GB/s there,
usually 1.45.

`deed-library-bench encode --parts 100000 --part-bytes N` measures one core, without I/O (two runs):

| Part | Encoded | SHA-256 of its files alone |
|---|---|---|
| 10 files of 1 KiB | 19 us | 10 to 12 us |
| 10 files of 3 KiB | 40 to 41 us | 29 us |

`bench/library/run.sh s3 'large --parts P --files F --part-bytes N'` publishes from one thread without
waiting for each commit, then reads and compares the parts on up to 32 threads. Rates are in GB/s. These
are from a machine of the same size that ran nothing else, where one core computes SHA-256 at 1.61 GB/s:

| Parts | Runs | Publish | Read |
|---|---|---|---|
| One file of 4 GiB | 6 | 1.41 to 1.60 | 1.59 to 1.76 |
| The same with the model `none` | 3 | 1.98 to 2.17 | 3.22 to 3.53 |
| 400 parts of 8 MiB in 10 files | 6 | 1.50 to 1.56 | 1.94 to 2.23 |

The emulator takes over twice the node's CPU time, and on the loaded machine it limited the publishes (four
or five runs):

| Parts | Publish | Read |
|---|---|---|
| One file of 4 GiB | 0.62 to 1.38 | 1.27 to 1.55 |
| 10,000 files of 307 KiB | 0.66 to 0.89 | 1.23 to 1.36 |
| 2,000 files of 1.5 MiB | 0.64 to 0.81 | 1.09 to 1.31 |
| 30 parts of 100 MiB in 7 files | 0.72 to 1.19 | 1.52 to 2.10 |
| 400 parts of 8 MiB | 0.54 to 1.15 | 1.04 to 1.71 |

With `--interleaves-files`, which appends 64 KiB to each open file in turn, 2,000 files of 1.5 MiB were published at 0.38 GB/s, and 40 files of 75 MiB at 0.95 GB/s (one run).

The process peaks at 422 to 489 MiB for one part, and at 740 to 870 MiB when 30 or more readers directly
follow the writer. With `--concurrency 1`, round trips set the time: a part of 8 MiB takes about 0.28 s to
publish and 0.1 s to resolve and read, and one of 100 MiB 0.39 s and 0.21 s.

`TMPDIR=/dev/shm PYTHONPATH=scripts python3 bench/interfaces/time_large_parts.py` moves one file of 4 GiB with the
`s3` model (two runs). `fetch` writes to a RAM disk that `cp` fills at 1.3 GB/s.

| Interface | Publish | Read | Node's peak memory |
|---|---|---|---|
| HTTP | 0.93 to 1.25 | 1.41 to 1.47 | 464 MiB |
| CLI, `--node` | 1.03 to 1.35 | 0.87 to 1.02 | 432 MiB |
| CLI, embedded, with its start and exit | 0.83 to 1.14 | 1.01 to 1.28 | |

A generated part of 20 GiB passed through HTTP at 1.68 GB/s in and 1.60 GB/s out, and the node peaked at
488 MiB (one run).

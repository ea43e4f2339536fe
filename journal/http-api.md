# HTTP API: bodies, threads and memory

All figures are single runs of the release build on a shared 32-core machine at a load average of 12
to 30, so they show orders of magnitude.

## Problem

libarchive pulls its input through a blocking callback, and a `PartWriter` blocks above 4 MiB. The
server is an event loop whose usual request is a part of 10 files and 10 to 30 KiB.

| Option | Result |
|---|---|
| A blocking thread for every body | Not built: two thread switches per small part, and slow clients hold threads. |
| An incremental tar parser of our own | Not built: it would have to know every dialect. |
| Small bodies on the loop, large ones on 16 threads, with one parser | Chosen. |

libarchive parses a 10-file, 15 KB archive in 8 µs (ustar), 13 µs (GNU) or 19 µs (pax). Under
`deed bench`, `ReadTar` and its callees were 4% of a node's CPU samples, so a faster parser has
little to gain. A 2 GiB file is published in 2.0 s and read as an archive in 0.9 s, with no store
latency; the node's peak resident memory was 201 MiB.

A small archive can hold a large sparse file. The loop therefore counts logical bytes, and starts
over on a thread when they exceed 4 MiB.

## What libarchive does not check

- It reports a clean end for input that stops between two entries or after an extended header, and
  ignores whatever follows a zero block. The reader tracks the last nonzero byte of the input, and
  requires at least one block of zeros, and nothing else, from the last header position on.
- In a UTF-8 locale it normalizes the paths of pax entries, and only those, so one directory would
  give two manifests. In the C locale it warns and keeps the bytes, so the reader selects that.

## Memory of reads

| Option | 40 concurrent reads of 40 MiB |
|---|---|
| Read-ahead keeps its memory until the response ends; a read without memory fails | 4 got 503 |
| Read-ahead returns its memory after each batch; a read without memory waits | None got 503 |

The budget counts each batch once, but the store's response, the verified bytes and the tar output
are separate buffers. After 40 concurrent publishes and these reads, the node's peak resident memory
was 780 MiB.

## Durability of `deed fetch`

A part of 100,000 files took 36 s with one `fsync` per file, and 6 s with one `syncfs`. `syncfs` also
waits for other programs' writes, so it is used only above 1,000 files.

## Latency of the Python client

Medians in milliseconds, one call at a time on one node with the emulator's `s3` latency model. The
machine was a 32-core AMD EPYC virtual machine that ran other work too (load average 28 to 49), so
differences of a few percent are noise. "Bare HTTP" sends a ready tar archive, or discards the one that
it receives.

```sh
ninja -C build/release deed deed-emulator deed-library-bench
/usr/bin/python3 tests/python_client/measure_latency.py
```

| Part | Samples | Publish: C++ library | Bare HTTP | `publish` | Read: bare HTTP | `read_part` |
|---|---|---|---|---|---|---|
| 10 files of 1 KiB | 400 | 61 | 64 | 65 | 59 | 56 |
| 1,000 files of 1 KiB | 300 | 74 | 83 | 94 | 74 | 119 |
| 16 files of 4 MiB | 30 | 328 | 375 | 344 | 208 | 229 |

`publish` uses 0.5, 7 and 3 ms more CPU time than the bare request. `read_part` and `fetch` spend about
37 µs per file in `tarfile`.

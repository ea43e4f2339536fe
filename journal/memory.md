# Resident memory

## A leader of 3 million files

The target is 400 MiB for 100,000 parts of 30 files. The state is about 220 MiB, by calculation.

`bench/library/run.sh s3 'publish --parts 100000 --files 30 --part-bytes 3000 --concurrency 2000'
'takeover --server-id other'`, on a loaded machine:

| Change | Leader, MiB | Successor, MiB |
|---|---|---|
| Version 1 | 548 to 588 | 311 to 342 |
| Serialized parts, and checkpoints that are built one segment at a time (not separated) | 482 | 284 |
| A job goes to the most recently used worker thread, and a thread ends after 1 s without one | 321, 324 | 276, 271 |
| The same with later changes, three runs | 318 to 319 | 297 to 301 |

mimalloc returns a thread's free memory only while that thread allocates, or when it ends. Asio's pool gave the
periodic checkpoints to its eight threads in turn, so each kept the memory of one. The purge delay of 1 s is
unchanged. Collecting each worker's heap with `mi_collect` was not tried, since the library does not choose the
allocator.

## Growth under churn

`bench/churn/churn.py --nodes 4 --rate 400`, with a warm-up of 150 or 180 s. Each row is one run, and lists the mean
resident size of a node in each quarter.

| Variant | Minutes | MiB | MiB per minute |
|---|---|---|---|
| Version 1 | 10 | 74, 75, 78, 80 | 0.8 |
| The new worker threads and serialized parts | 10 | 55, 58, 58, 59 | 0.5 |
| A later build | 20 | 58, 64, 66, 69 | 0.7 |
| &nbsp;&nbsp;with `MIMALLOC_ABANDONED_PAGE_DECOMMIT=1` | 20 | 59, 62, 63, 65 | 0.4 |
| &nbsp;&nbsp;with `MIMALLOC_PAGE_RESET=1` | 20 | 55, 58, 61, 63 | 0.5 |
| The repacker and deduplication drop the cached runs of old indexes | 12 | 56, 57, 59, 60 | 0.4 |
| &nbsp;&nbsp;with `MIMALLOC_ABANDONED_PAGE_DECOMMIT=1` | 12 | 56, 57, 58, 58 | 0.2 |
| &nbsp;&nbsp;with jemalloc preloaded | 12 | 39, 39, 40, 40 | 0.1 |

The two caches were bounded, but filled with dead runs. The rest depends on the allocator: with jemalloc a node is
nearly flat and 17 to 20 MiB smaller. Neither jemalloc nor the mimalloc option was adopted, because their cost at full
load was not measured on the fleet.

## An idle node

The target is 20 MiB. A node after one publish:

| Variant | Resident, MiB | Proportional share | Anonymous |
|---|---|---|---|
| Before | 21.9 | 9.7 | 3.9 |
| `--gc-sections`, `--icf=safe`, packed relocations | 21.6 | 9.4 | 3.9 |
| Also `-z keep-text-section-prefix`, which groups the static initializers (chosen) | 20.8 | 8.7 | 3.9 |
| Also `-Os` for the command line | 21.1 | 8.9 | 3.9 |

So it misses by 0.8 MiB, and 17 MiB are clean pages of the program and its libraries: 4.6 of `deed`, 3.5 of libcrypto,
and over 1 of libarchive and what it loads. Linking libarchive statically might meet the target. It was not adopted,
because that library parses users' input and should get the distribution's security updates.

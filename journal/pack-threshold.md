# The pack threshold

A file below the threshold shares a segment or a pack with other files. A larger one becomes blobs, which
are deduplicated across the pool, but each costs a lookup, a hold and a PUT before the commit. The default
of 1 MiB was a guess until this measurement.

## Method

```sh
bench/churn/churn.py --dir DIR --pack-threshold T --workload bench/churn/file_size_spread.json \
  --nodes 4 --rate 60 --warmup 45 --duration 60 --gc-interval 2 --gc-retention 10
```

Parts are lognormal, with a median of 32 KiB and a p99 of 2 MiB. 2% have 2 to 32 MiB, and a third of those
repeat a recent part. File *i* of 10 has a size proportional to 1/*i*, so files range from about 100 bytes
to 11 MiB. Eight small parts are merged into one. The store is the emulator's `s3` model.

Each value had one run, on a 32-core machine with a load average of 30 to 85. A run has 3,600 parts, and
only about 80 large ones, so the last two columns and the p99 of all parts are noisy.

| Threshold | Publish p50 | p99, parts up to 1 MiB | p50, larger parts | Read p50 | PUTs per part | $ per million parts | Live objects | Bytes sent per byte published | Stored per live byte |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 274 ms | 464 ms | 305 ms | 96 ms | 13.40 | 78.33 | 2,827 | 1.22 | 1.73 |
| 64 KiB | 92 ms | 356 ms | 287 ms | 64 ms | 2.49 | 14.10 | 1,214 | 1.14 | 1.50 |
| 256 KiB | 92 ms | 214 ms | 280 ms | 63 ms | 1.54 | 8.60 | 655 | 1.15 | 1.64 |
| **1 MiB** | 88 ms | 195 ms | 215 ms | 59 ms | 1.43 | 7.83 | 436 | 1.20 | 1.67 |
| 4 MiB | 88 ms | 194 ms | 234 ms | 62 ms | 1.44 | 7.74 | 373 | 1.25 | 1.68 |

Bytes sent include merges. Stored bytes include 10 s of retention for parts that live 20 s. No run had a
violation, and none needed more than 46 KB of repacking, since the files of an object died together.

The share of a duplicate large part that is not uploaded again follows from the file sizes. It is
computed, not measured:

| Threshold | 0 | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|
| Bytes in blobs | 100% | 100% | 99% | 85% | 38% |

## Choice

1 MiB stays.

- Below it, latency and cost rise. One blob takes a part from one store write to about three round trips,
  and at 64 KiB that reaches the p99 of small parts. 256 KiB costs 10% more requests and 30% more time for a
  large part, and deduplicates 14% more of a duplicate's bytes.
- Above it, nothing is left to gain: 4 MiB saves 1% of the cost, and loses more than half of the
  deduplication.
- Space shows no trend beyond the noise.

A pool whose replicas often upload identical parts of a few MiB is better off with 256 KiB. At this low
rate most segments hold one part, so the costs are several times those of the reference load, where blobs
would weigh more.

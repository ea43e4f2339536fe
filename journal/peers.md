# SlateDB, Delta Lake and Lance beside deedstore

The question was whether an existing library on the same store already gives deedstore's latency, cost and outcomes.

```sh
./run build && ninja -C build/release bin/deed-library-bench
bench/peers/run.sh --duration 12 --parts 12000
```

Six runs of e2a5d61 on an otherwise idle 32-core AMD EPYC virtual machine, with SlateDB 0.12.1 (Node binding), deltalake 1.5.0
and pylance 0.38.3. The tables give the median and, in parentheses, the worst run.

## Four writers at 133 parts/s each

All seven configurations run at the same time on one emulator (`s3` model), each under its own prefix, for 2 s of warm-up and
12 s of measurement. Parts have 10 incompressible files and the reference sizes. Latency counts from the scheduled start.
The peers' writers are killed at most 4 s after the load, and new processes read every part back. A part without an outcome by then
has the latency ∞; a failed part has none. The brownout is `bench/fleet/brownout.json`, on own tables.

| Case | System | Parts/s | p50 ms | p99 ms | Requests per part | $ per million |
|---|---|---|---|---|---|---|
| Own tables | deedstore | 530 (528) | 92 (93) | 187 (192) | 0.29 | 1.10 |
| | SlateDB | 528 (527) | 132 (135) | 338 (458) | 0.09 | 0.40 |
| | SlateDB, tuned | 530 (526) | 118 (121) | 314 (354) | 0.15 | 0.69 |
| | Delta Lake | 11 (11) | 356 (370) | 585 (646) | 6.99 | 25.81 |
| | Delta Lake, tuned | 524 (519) | 542 (556) | 913 (950) | 0.13 | 0.45 |
| | Lance | 17 (16) | 230 (235) | 451 (493) | 4.00 | 20.01 |
| | Lance, tuned | 527 (525) | 400 (408) | 737 (845) | 0.12 | 0.57 |
| One table | deedstore | 528 (526) | 94 (95) | 182 (199) | 0.13 | 0.52 |
| | SlateDB | 130 (128) | 131 (137) | 296 (337) | 0.09 | 0.41 |
| | SlateDB, tuned | 529 (523) | 172 (192) | 364 (468) | 0.06 | 0.24 |
| | Delta Lake | 4 (3) | 638 (826) | 4,178 (5,150) | 23.67 | 65.90 |
| | Delta Lake, tuned | 474 (461) | 2,242 (2,676) | 6,112 (8,208) | 0.16 | 0.44 |
| | Lance | 4 (4) | 237 (251) | 9,080 (∞) | 9.58 | 25.62 |
| | Lance, tuned | 246 (136) | 8,620 (∞) | ∞ (∞) | 0.16 | 0.45 |
| Brownout | deedstore | 524 (521) | 176 (182) | 408 (440) | 0.25 | 0.84 |
| | SlateDB | 446 (357) | 252 (320) | ∞ (∞) | 0.07 | 0.30 |
| | SlateDB, tuned | 522 (503) | 254 (264) | 1,710 (2,248) | 0.11 | 0.44 |
| | Delta Lake | 6 (6) | 650 (677) | 1,294 (1,597) | 7.24 | 26.68 |
| | Delta Lake, tuned | 494 (481) | 1,020 (1,066) | 1,984 (2,600) | 0.07 | 0.26 |
| | Lance | 7 (6) | 488 (513) | ∞ (∞) | 4.26 | 21.12 |
| | Lance, tuned | 496 (489) | 826 (862) | 2,234 (4,192) | 0.06 | 0.29 |

Untuned Delta Lake and Lance commit one part at a time and cannot follow the schedule, so their rows are closed loops, with
the latency of one call. Their p99 is the maximum of 200 calls or fewer, or close to it.

On one table, SlateDB's writers fence each other, and three quarters of the parts fail. Tuned Lance leaves 1,661 to 4,139 of about
7,400 parts unfinished. Untuned Lance leaves one to three writers inside a call; those that began in the warm-up are in no percentile.

Parts in the six brownouts together, of about 44,000 for each open loop:

| System | Failed | Of those, stored anyway | Without an outcome | Acknowledged and lost | Stored twice |
|---|---|---|---|---|---|
| deedstore | 0 | 0 | 0 | 0 | 0 |
| SlateDB | 844 | 0 | 4,703 | 0 | not observable |
| SlateDB, tuned | 0 | 0 | 0 | 0 | not observable |
| Delta Lake | 5 | 3 | 0 | 0 | 0 |
| Delta Lake, tuned | 535 | 426 | 0 | 0 | 0 |
| Lance | 9 | 2 | 5 | 0 | 6 |
| Lance, tuned | 740 | 355 | 0 | 0 | 245 |

No system lost an acknowledged part in any case. One commit of a tuned table format carries tens of parts, so its counts come from
few commits. "Stored anyway" is any exception for a commit that is present, I/O errors included: the caller cannot retry it safely.

In nine later brownouts of the tuned SlateDB, without Delta Lake and Lance beside it, one read-back lacked 57 acknowledged parts.
Whether SlateDB or the benchmark's worker lost them was not investigated.

## One writer, 512 callers, `express` model

| System | Parts/s | p50 / p99 ms | $ per million | Parts per CPU-second | The same without Node's threads |
|---|---|---|---|---|---|
| `deed-library-bench publish` | 13,700 (12,000) | 30 / 56 | 0.17 | 8,260 (7,210) | |
| SlateDB | 820 (770) | 596 / 1,052 | 0.03 | 1,000 (930) | 3,730 (3,370) |
| SlateDB, tuned | 930 (900) | 537 / 870 | 0.03 | 1,170 (1,110) | 5,520 (4,980) |
| SlateDB, one key per part, log only | 1,300 (1,270) | 381 / 586 | 0.02 | 1,910 (1,810) | 9,840 (9,360) |

deedstore commits 7.0 times as many parts per CPU-second as the tuned SlateDB, but 79% of that process's CPU is in Node's threads: V8,
the foreign function calls, and a byte-by-byte conversion of each value. Against SlateDB's own threads alone the factor is 1.5.
Those exclude building the batch, which a native caller also pays, so the factor against a Rust caller lies between 1.5 and 7.0,
probably near the lower end. **The target of 2 is met against the binding, and not shown against the engine.** A Rust caller was not built.
The last row is a bound rather than a usable setting: it has no file names and never flushes its memtable.

## Tuned settings

| Peer | Settings |
|---|---|
| All | A request timeout of 1 s instead of 30 s, and unsigned payloads. |
| SlateDB | A 1 ms flush interval, 2 MiB memtables, 64 KiB blocks, no block cache, no compactor. After an error it reopens and repeats the batch. On one table, one process takes all four writers' parts. On `express`: 10 ms and 64 MiB. |
| Delta Lake | The caller appends all due parts in one commit. No compression, dictionary, statistics, checkpoints or log cleanup; 1,000 commit retries. |
| Lance | The same group commit, and V2 manifest paths. Cleanup is off by default. |

SlateDB's options, from one 20 s run each on a busy machine (load average 40), as p50 / p99 ms:

| Flush interval, memtable | Own tables | $ per million | One table | Brownout |
|---|---|---|---|---|
| 50 ms, 64 MiB | 130 / 379 | 0.47 | 164 / 679 | 275 / 9,896 |
| 20 ms, 64 MiB | 121 / 328 | 0.52 | 173 / 837 | 272 / 6,197 |
| 1 ms, 64 MiB | 122 / 469 | 0.51 | 190 / 1,309 | 268 / ∞ |
| 1 ms, 8 MiB | 122 / 317 | 0.54 | 158 / 800 | 264 / 1,232 |
| 1 ms, 2 MiB (chosen) | 121 / 300 | 0.67 | 167 / 431 | 252 / 1,651 |

An interval below the store's latency gains little: the request counts show one log write at a time. A writer reports "detected newer DB
client" in a brownout although it is alone, and small memtables leave less log to replay when it reopens. With 256 to 2,048 callers on
`express`, the tuned SlateDB stayed between 1,150 and 1,250 parts per CPU-second. Not tried: writing the table formats' data files
while the previous commit is in flight.

## Where the comparison is not like for like

- **Cost.** deedstore is the most expensive of the configurations that batch: 1.6 to 2.7 times on own tables. It overlaps log writes,
  and its count includes membership and the collector. The peers' compaction and cleanup are off, or not due in so short a run.
  No system merges or reads during the load.
- **SlateDB** is a key-value store with one writer. It has no names shared between servers, no ownership check and no content hash.
  Its puts are idempotent, so a duplicate cannot be seen. Its tuned row on one table pays nothing for forwarding, and deedstore's does.
- **Delta Lake and Lance** encode Parquet or Lance files, with one row per part, and check no name for uniqueness. Their group commit
  is the benchmark's code. Their tables are new, so metadata is at its smallest. A failed commit is not repeated.
- **deedstore** is called over HTTP by `deed bench`, which retries by operation id, while the peers are in-process. Its read-back goes
  through running nodes and the history checker.
- **Payloads.** The peers share one schedule of arrivals and sizes, and deedstore draws its own from the same distributions. SlateDB and
  `deed-library-bench` take random slices of an 8 MiB random buffer; the latter's ten files have equal sizes.
- **Faults.** The brownout includes a 412 for a write that was not applied and has no competitor, which is harsher than S3's
  documented behavior. It is one of seven write faults.

## etcd beside the store

`bench/peers/run_etcd.sh --systems deedstore pack-repeated --workloads shared --faults healthy --seeds 1 --duration 8` ran once on a quiet
machine with 32 AMD EPYC cores. Four nodes published 533 parts/s to one table. Latencies are p50 / p99 in ms.

| System | Publish | Merge | Rename | Resolve | $ per million |
|---|---|---|---|---|---|
| deedstore | 81 / 129 | 118 / 234 | 76 / 137 | 54 / 113 | 0.78 |
| Repeated packs, with the names in etcd | 79 / 143 | 81 / 149 | 4 / 10 | 2 / 5 | 1.58 |

etcd wins on merges, renames and resolves, which need no store request there. That server has no collector, receipts or TLS, and its three
members had no delay between them.

## Before the release of 0.5.0

`e600225a` ran three times on an idle machine with 32 AMD EPYC cores, alternating with the first version, `83a0739`. Each version used its own `deed bench` and emulator, with a warm-up of 20 s and 10 measured seconds.

| Case | `83a0739` | `e600225a` |
|---|---|---|
| 32 nodes: publish | 95 / 201, 95 / 202, 95 / 200 | 85 / 145, 82 / 139, 83 / 138 |
| Their merges; their resolves | 145 / 319; 33 / 125 in the median | 126 / 235; 44 / 95 |
| One table, 12 nodes, 1,600 parts/s: publish | 118 / 227, 117 / 249, 112 / 218 | 88 / 142, 89 / 147, 88 / 162 |
| Its merges; its resolves | 185 / 366; 31 / 137 | 139 / 244; 48 / 101 |

The first version still has the lower median resolve. The same runs had `bench/peers/run_etcd.sh --systems deedstore pack-repeated --workloads shared --faults healthy --warmup 8 --duration 10`:

| System | Publish | Merge | Resolve | $ per million |
|---|---|---|---|---|
| deedstore | 80 / 134, 81 / 135, 81 / 129 | 121 / 225, 121 / 221, 116 / 225 | 42 / 95, 43 / 86, 41 / 107 | 0.87, 0.86, 0.89 |
| Repeated packs, with the names in etcd | 79 / 147, 79 / 139, 79 / 143 | 83 / 149, 83 / 157, 81 / 144 | 2 / 10, 2 / 12, 2 / 8 | 1.60, 1.57, 1.56 |

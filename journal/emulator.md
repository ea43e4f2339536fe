# One store model for the emulator and the simulator

## Problem

Unit tests, the simulator and real processes all need a store that misbehaves. With separate
implementations, a fault could mean different things in each, and a simulator result would say little
about real processes. The emulator must also stay far from saturation under 300 nodes.

## Decisions

- `StoreModel::Execute` is one coroutine on an injected runtime. The emulator runs it on its I/O threads,
  and `ModelServer` on virtual time. Each request derives its own generator from the seed and a counter,
  so threads share no generator and a single thread is deterministic.
- One random draw selects among all faults. With independent draws, an earlier fault would lower the
  rate of each later one.
- The object table is 256 hash shards of B-trees, and LIST merges them with one lock held at a time. Range
  shards would make LIST cheaper, but log keys ascend, so writes would concentrate on few shards. That
  alternative was not built. With 20 million objects, a page of 1,000 keys took 3.5 ms and the table
  6.0 GiB. Inserting them in random order took 52 s on 4 threads of a loaded machine; that was not profiled.
- On disk, a shard's operation lock is held across both fsyncs. Otherwise a reader could see a write that a
  crash undoes, which no S3 client expects. There is no group commit, and the result is 3,900 PUT/s.

## Measurements

[The last section](#capacity) has the figures. Large PUTs reach 0.49 GB/s per core, against 0.66 GB/s for MD5 alone
(`openssl speed -evp md5`).

With the `s3` model, 4,096 connections allow about 59,000 PUT/s. Runs reached 52,000 with 1 KiB bodies and
36,000 to 38,000 with 32 KiB, at load averages of 15 to 35 on 32 cores. The 1 KiB run cost 100 µs of CPU
per request, against 30 µs with 128 connections and no latency. The profile of the 32 KiB run has no
dominant function outside hashing: libcrypto 36%, kernel 28%, emulator 16%, allocator 11%. Repeat this on an
idle machine before concluding anything about headroom.

## What the AWS CLI found

- The first continuation token was only the last key, so an empty page repeated it. botocore rejects a
  repeated token. Tokens now start with a nonce.
- The HTTP server omitted `100 Continue` for an empty body, which HTTP permits. Each CLI test that uploaded
  an empty file then stalled for 60 s. Sending it took the test from 68 s to 9 s.

## Capacity

```
build/release/bin/deed-emulator --threads 8 EMULATOR_OPTIONS &
build/release/bin/deed-emulator-load http://127.0.0.1:9000 --duration 3 LOAD_OPTIONS
```

Each figure is one run over loopback on a 32-core AMD EPYC virtual machine that also ran the load
generator and unrelated builds. The generator uses deedstore's S3 client and verifies every read.

| Emulator options | Load options | Requests/s | GB/s | Emulator cores |
|---|---|---|---|---|
| `--latency none` | `--method PUT` (1 KiB) | 265,000 | 0.27 | 7.9 |
| `--latency none` | `--method GET` (1 KiB) | 287,000 | 0.29 | 8.0 |
| `--latency none` | `--method PUT --bytes 4194304 --connections 4` | 937 | 3.9 | 8.0 |
| `--latency none` | `--method GET --bytes 4194304 --connections 4` | 1,847 | 7.8 | 3.9 |
| `--latency s3` | `--bytes 32768 --threads 75 --connections 64` | 37,000 | 1.2 | 6.3 |
| `--latency none --data-dir DIR` (ext4) | `--method PUT` (1 KiB) | 3,900 | 0.004 | 3.9 |

MD5 bounds uploads at 0.66 GB/s per core on that machine. An object takes about 320 bytes of memory
besides its body (20 million objects with 59-byte keys).

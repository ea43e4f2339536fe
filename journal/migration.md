# Import and export

## Problem

Existing data could enter a pool only through one `deed publish` per part, and leave it through one `deed fetch`. Neither resumed,
checked its source, or kept one instant of a table.

## Design

- **A thread for each part, on the public library.** A part costs three or four round trips, so 256 run at once, within a bound on their
  bytes. A migration is not the critical path, and blocking code needed no second implementation of uploads. Version 0.5.0 [replaced the threads](backup.md#on-the-injected-runtime).
- **The import's state is the namespace.** The operation id of an imported part has a digest of the source's listing in place of its
  random bits. A later run on any machine compares it after one resolve. These alternatives were rejected on paper:
  - A checkpoint file is lost with its machine, and misses a source that changed.
  - Equal sizes would skip a different part silently.
  - An attribute would stay visible to the database and the gateway.
  - A derived id would find its old receipt, so an import after a drop would report parts that do not exist.
- **The export's state is its index.** It is appended once a second after one `syncfs`, in the order of the names. The same file carries
  attributes and chunk digests, so an import of an export needs no listing and verifies SHA-256. A file beside each part would double
  the inodes, and confuse engines that scan the directory.
- **Shares are hashes of names.** They need no coordination and balance sequential names, but each lists everything.

## Measurements

[The last section](#timings-of-imports-and-exports) has the table. The machine had a load average of 55 to 155 on 32 cores throughout, so the
runs without a network limit show what it had left, and not the design's limit.

An import of 2,000 files of 2.2 MB took 8.3 s and 9.4 CPU-seconds, of which SHA-256 needs 2.5. The emulator took 11.3. Its peak
memory was 1.4 GiB. The export took 5.1 s and 8.4 CPU-seconds.

The guess that too few parts were in flight was wrong for the import. With `--concurrency 1024 --buffer-limit 4GiB` it took 11.8 s and
15.9 CPU-seconds, and 4.6 GiB; the export took 4.3 s. Each ran once. The defaults stayed.

One large file is consumed by one thread. An export hashes and writes it in turn, and an import from S3 computes its MD5, so neither can
reach the SHA-256 rate. Splitting a file among threads was not tried.

## Timings of imports and exports

`TMPDIR=/dev/shm PYTHONPATH=scripts python3 tests/e2e/time_migration.py`, one run with the emulator's `s3` model and a RAM disk. The
32-core AMD EPYC machine had a load average of 55 to 105 from other work, and one core computes SHA-256 at 1.77 GB/s. Times are seconds, with
the command's start. A repetition is an import that skips every part. The figures are those of version 0.3.0, whose imports wrote no markers.

| Parts | Import a directory | Import from S3 | Repetition | Export |
|---|---|---|---|---|
| 1,000 of 10 files of 1 KiB | 1.4 | 2.2 | 1.2 | 1.7 |
| 10,000 of them | 7.6 | 11.6 | 3.2 | 6.2 |
| 200 of one file of 2.2 MB | 3.0 | 3.0 | 1.0 | 2.4 |
| 2,000 of them | 8.8 (0.50 GB/s) | 10.4 (0.43) | 1.7 | 6.4 (0.70) |
| The same with `--client-bandwidth 250000000` | 21.0 (0.21 GB/s) | 23.3 (0.19) | 1.3 | 19.6 (0.23) |
| 4 of 8 files of 12 MiB | 2.4 | 3.1 | 0.7 | 1.5 |
| 40 of them | 8.4 (0.48 GB/s) | 9.8 (0.41) | 0.7 | 4.1 (0.97) |
| One file of 400 MiB | 2.4 | 2.9 | 0.7 | 1.9 |
| One file of 4,000 MiB | 6.6 (0.64 GB/s) | 9.5 (0.44) | 0.7 | 7.6 (0.55) |

The target is 80% of the lower of the hash and network limits. With the limited network, the three copies reach 85%, 76% and 91%.
Without it, they reach 23% to 55% of the hash limit on this loaded machine.

**Extrapolation, not measured:** 2 PB in 900 million objects of 2.2 MB, at 0.43 GB/s per machine, take 54 machine-days to import, or 13 hours on
100 machines if both stores sustain 43 GB/s and 19,000 objects a second. An export at 0.70 GB/s takes 33 machine-days. One listing of all objects
is 900,000 requests in sequence, at least 6 hours at 25 ms each, so divide the work by prefix and not only by `--share`.

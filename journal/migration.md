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

[migration.md](../docs/migration.md#performance) has the table. The machine had a load average of 55 to 155 on 32 cores throughout, so the
runs without a network limit show what it had left, and not the design's limit.

An import of 2,000 files of 2.2 MB took 8.3 s and 9.4 CPU-seconds, of which SHA-256 needs 2.5. The emulator took 11.3. Its peak
memory was 1.4 GiB. The export took 5.1 s and 8.4 CPU-seconds.

The guess that too few parts were in flight was wrong for the import. With `--concurrency 1024 --buffer-limit 4GiB` it took 11.8 s and
15.9 CPU-seconds, and 4.6 GiB; the export took 4.3 s. Each ran once. The defaults stayed.

One large file is consumed by one thread. An export hashes and writes it in turn, and an import from S3 computes its MD5, so neither can
reach the SHA-256 rate. Splitting a file among threads was not tried.

# A catalog of sorted runs in the store

[docs/catalog.md](../docs/catalog.md) describes what is built, and has its rules (S113 to S117).

## Problem

A leader of 0.4.0 keeps every manifest in memory, writes them all again after a takeover, and copies them in a split.

| Case | 0.4.0 | Target |
|---|---|---|
| A part of 200 files | 13.5 KB of memory, 51 KB of uploads | Bounded memory; half the uploads |
| A split of 2 million parts | Unfinished after 90 s | 1 s, with a publish p99 of 500 ms |
| A publish of 1 KB, among 2,000 tables of one log | 21 to 37 KB of checkpoints | 3 KB |
| A publish to a rarely written table | 8.5 PUTs, 309 ms | 2 PUTs, 100 ms |
| Repacking parts of 200 files | 61 parts/s | 610 |
| A takeover of 100,000 tables | Incomplete after 80 s | Each active table commits within 3 s |

A publish of a new name and a merge of recent parts must need no store read. A cold resolve may take one more GET.

## Other systems

| System and source | Its approach | What we take |
|---|---|---|
| SlateDB, RFC 0004 | A manifest lists views of tables, each with a visible key range, so that a projection and a union copy nothing. A clone pins its parent's tables with a checkpoint in the parent. | The visible range belongs to the listing, not to the run. We count references instead of pinning, since a parent may be joined away. |
| Neon, issues 7043 and 7504 | Child shards keep the parent's layers, and a later compaction rewrites them without the other shards' keys. The parent's layers then needed a separate cleanup. | The later rewrite. Our collector already counts references from several logs, so it needs no new cleanup. |
| lakeFS, "Versioning internals" | A commit is a set of immutable tables with contiguous key ranges, so a cache needs no invalidation. | Runs of bounded size with disjoint ranges, so that a compaction rewrites only those that overlap. |

## Options

| Option | Result |
|---|---|
| Resident names with paged manifests | Rejected by calculation. At about 100 bytes for a name, version and pointer, 20 million parts take 2 GB. Inserting 3 million names takes a second (`large-namespaces.md`), so a takeover and a split would take 7 s. It misses two rows, so it is not built. |
| One tree for each log, with the shard in the key | Rejected. It has the fewest objects, but a shard that moves must take its keys out of every tier, and one table's erasure rewrites its neighbors. |
| A copy-on-write B-tree | Rejected. With random names, each flush rewrites a leaf of 64 KiB for each entry. |
| Runs own the references to file data | Rejected. A compaction would log the references of all its entries, and an entry in a shared run would have no single owner. |
| One list of runs for each shard, changed by records | Chosen. Receipt runs already work like this (S32), so the log, the takeover and the collector get no new protocol. |

## What the code changed in the design

The first design, with rules R1 to R10 and its review, is this file at commit e03f3a03. It had not been traced against the code. These alternatives were compared by reading, and only the right column was built.

| First design | Built | Reason |
|---|---|---|
| A flush is two records, with frozen entries between them (R2). | One record, which lists the names that have changed since the capture | A takeover inherits no half-done flush, and a lookup has one resident layer. |
| Deltas of checkpoints hold edits of runs. | A term with an edit gets a new snapshot. | The snapshot is small after a flush. A net delta would have to compose flushes, also for a follower that has applied some of them. |
| `u` entries map objects to parts, and span moves are patches (R10). | The repacker scans runs, and a relocation is a removal and an addition. | A lookup ends at its first entry. |
| `e` entries order parts by expiry. | Each run states its earliest expiry. | That follows a split without further code. |
| A split flushes under its lock (R6). | It stages the resident parts as before, and passes only runs by reference. | The lock covers no further store write, and a small table never gets a run. |
| New shards inherit views, retained parts and drops, and renewals reach them (R7). | The old shard keeps all of these and its former runs. A new shard opens one view, and asks its sources when to end it. | Clients, page tokens and renewals are unchanged. The price is that a split waits for the purge of a drop. |
| Dropped parts stay in their runs for the undo period. | They are purged and retained, as before. A drop across shards is now deferred too. | Not needed for bounded memory. A purge still logs each manifest three times. |
| A checkpoint has a tiered directory of terms. | It lists all terms, and has a budget for optional snapshots. | Most of the 21 to 37 KB were snapshots of small tables, not the list. |
| Every idle table stays led for a day. | Only one that a write has woken within about two hours | Tables that are never written again would slow every takeover and restart. |

A shadow has the size and the position of its part. The size keeps the totals exact without a read. The position lets a cursor skip each run whose parts
and shadows all precede a drop, so a listing of a dropped table reads nothing.

## Measurements

Each is one run of real processes against the emulator, on a machine of 32 cores that other builds loaded to between 13 and 46.

| Case | Result | Target |
|---|---|---|
| A table of 600,000 parts of 10 files, at 2,000 publishes/s | Its leader has 80 to 140 MiB, and 224 MiB during a split. | Met at this size |
| A split of that table into three shards | 320 ms. The p99 of the 10 s around it is 371 ms. The new shards then rewrite 0.5 GB. | Met |
| The kill of its leader, without a split; 30 s after one | A p99 of 1.4 s; 1.0 s | Met |
| A publish among 2,000 tables of 200 parts | 1.9 KB of checkpoints, without the runs | Met |
| A takeover of 40,000 tables, at 700 publishes/s | The slowest publish takes 2.1 s. A quarter of the tables have no leader after 80 s. | Met for the active tables; 100,000 were not run |
| A publish to a rarely written table, of which 44% are the first after its unloading | 4.1 PUTs and a median of 124 ms. No table is unloaded a second time. | Missed |
| Uploads for a part of 200 files, without compact file lists | 64 KB | Missed, and worse than 0.4.0: each run is stored twice. |

[catalog-volume.md](catalog-volume.md) has the later runs at larger sizes.

## Wrong guesses

- **A first page never skips.** It did not while all names were bound, so its continued scans stated no position. Removed stored names count as skipped, and the simulator found a page that mixed two instants.
- **A flush may start at once.** On a link of 200 KB/s, its two copies delayed the segment with the same parts until their transaction timed out. It now waits until the captured records are in effect.
- **A growing read-ahead suffices for a snapshot.** The rename of 300,000 stored parts was planned 23 times, and took 17.7 s. A snapshot now requests all blocks of its source first, which makes that 2 times and 4.0 s.
- **Pruning bindings is brief.** After a takeover of 40,000 tables it delayed the next checkpoint by over 30 s. It now yields to a due checkpoint.

## What this removed

Partial leaders with their summaries, name indexes and continuations (S38), scanned snapshots, splits in steps, and the size limit of joins. A successor still writes a snapshot, but that has
only the resident parts. Readers still accept the continuations and the mixed generations of format 3, and a leader finishes such a generation in one transaction.

## Not built

- Staged parts are not flushed, so a snapshot needs memory for all its manifests.
- The Spin models cover neither the former runs nor drops. Only the simulator checks those.

# A catalog of sorted runs in the store

This is a design. Only its models, `model/designs/catalog_runs.pml` and `model/designs/catalog_edits.pml`, exist. Figures for 0.4.0 are measured, and all others are calculated.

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

## The state of a shard

| Part | Where | Bound |
|---|---|---|
| The *header*: version index, horizon, map, intents, decisions, views, drops, recent history and the lists of runs | Memory and checkpoints | About 150 bytes for each run |
| *Recent entries*, and the *frozen* entries of a running flush | Memory and checkpoints | A share of the node's memory for all its shards |
| *Tiers*, newest first. A tier is a sequence of *runs* with disjoint key ranges. | Spans of packs | 16 MiB for each run, or one entry |
| Blocks, indexes and filters | One cache for the node, keyed by span | A share of the node's memory |

All entries of a shard are in one key space. Each contains its part's name, and the hash of that name's shard key decides its shard. The hash is computed, never stored.

| Key | Value | Replaces |
|---|---|---|
| `n` name | The bound or dropped part | `PartTable` |
| `t` name, position of the removal | A retained part (S65) | The internal parts `t` |
| `u` object id, name, version index, span index | Offset, size, write time, and the position of the removal if the part is retained. Chunks have no such entry. | `LocationTable` |
| `e` expiry time, name | Nothing | New, for `ttl_ms`. Only `n` entries have one, and the expiry skips dropped parts. |

A record changes the `u` and `e` entries implicitly, since it has the parts that it adds and removes. Applying a record reads no run.

A key is only ever added while it is absent, and removed while it is present. So an entry has one flag, *shadows*, which states that
it removes the next older entry of its key. A tombstone is that flag without a value. Two adjacent entries merge into the newer value
with the older flag. So a tombstone disappears with its part, and no compaction needs to know that it has reached the oldest tier. Eight of nine parts
are merged away within seconds, and never reach a run.

## A run

| Section | Content | Read by |
|---|---|---|
| Listing blocks | Each key with its flag, version, owner, operation id, size, manifest id and attributes | Listings, the repacker, expiry |
| Part blocks | The same entries of `n` and `t`, with their spans and file lists | Resolves, planning, compaction, fsck |
| Index | The last key, end and CRC32C of each block, and a Bloom filter of the names with 20 bits each | Everyone |
| Operation filter | A Bloom filter of the operation ids | The search for an id below the horizon (S14) |

Blocks have about 64 KiB before compression. The listing fields are stored twice, about 100 bytes, so that a cold resolve is one GET.
The header has the CRC32C of the index, so every byte is verified. One flush writes the runs of many shards into one pack.

A file list becomes an index into a table of path lists, plus columns of hashes and sizes. Offsets that follow from the sizes are omitted. The table belongs to
the segment or block, so no object refers to another. A file then takes 33 bytes instead of 67, and 32 of them are its hash.

Twenty million parts of 10 files make about 13 GB in 800 runs: 120 KB of header, 50 MB of filters and 8 MB of indexes. A filter is wrong
once in 15,000 lookups, so with 24 tiers 0.16% of new names cost a GET. With the usual 10 bits it would be 18%. Filters and indexes are evicted last.
A successor reads those that its first operations need, one for each tier and all at once, and the rest in the background.

One new layer, without I/O, has the block format, the index, the filter and the merging cursor. Its users supply the merge function: the catalog's is
above, and the collector's adds counts. Receipts and the collector write that format too. Their old readers stay for stored data.

## Rules

- **R1, runs are references.** One record removes and adds runs, and each listing of a run is one reference to its pack (S23). The writer holds the
  pack until then (S19), and a successor never logs its predecessor's output. A run is no reference to file data: records count those, as today.
- **R2, a flush is logged twice.** One record freezes the recent entries, and a later one replaces exactly those by a tier. A removal
  of a frozen entry leaves a tombstone. Otherwise the flush brings a removed part back.
- **R3, a compaction replaces adjacent tiers within one key range.** Its record applies only in the term and the generation in which it read them.
  Otherwise it restores names that a split has moved away. A shard's runs and entries do not change while it has the lock *or the intent* of a split, a join or a
  namespace's rename, except by that transaction's own flush. So span moves, purges and expiries wait too.
- **R4, a lookup counts only for the list that it searched.** Planning is synchronous, on the current list and the blocks that the operation has pinned. If it lacks
  a block, it reads it and plans again. Otherwise a name that was bound and flushed meanwhile gets a second owner.
- **R5, a missing run proves nothing.** A reader loads the state again, and fails with `corrupt` if that still lists the run. Skipping it would hide
  a part or show a removed one. So safety does not depend on the retention period.
- **R6, a listing has a hash range, which only shrinks.** A split or a join flushes its sources under its locks, and its intents list the runs for
  their new shards. They are references, like staged parts (S40, S17(d)). A join keeps each source's range, also for two listings of one run, because each source has compacted its own tombstones.
  Every inherited tier gets a new id. New shards inherit the drops, each with the same range. The references to file data need no record: whichever shard removes a part releases them.
- **R7, views follow the names.** New shards inherit the views and the retained parts, and issue version indexes above all their sources. A view keeps the position of each shard of its generation, and a
  name is compared with that of its former shard. A renewal counts only if all shards of one generation have logged it. A page of an older revision merges
  the current shards with the recent removals of every shard since that generation.
- **R8, an erasure rewrites runs.** Within one erasure period, or on a request, a shard compacts each entry that shadows another, and rewrites each run whose pack it does not fill or whose hash range has shrunk.
  It cannot know what another shard has removed from a shared run.
- **R9, a lost run loses its key range.** Older tiers may have parts that the run removed, and whose data is deleted. So a repair that is told to discard it removes that range from
  all older tiers, binds their readable parts among the lost ones, and rebuilds the collector's index. It also discards the patches of that range in newer tiers,
  clears their other entries' flags, and derives all `u` and `e` entries again.
- **R10, a span move is a patch.** A patch shadows the next older entry of its key, and has only the changed spans. Merged with an older patch it stays a patch, and with a whole part it becomes one. A lookup continues
  until it has a whole part, and a removal logs the part with all patches applied. Otherwise it releases the old span twice, and leaks the new one.

`catalog_runs.pml` checks R1 to R8 with two names and two shards, in four searches of 0.6 to 7 million states, and catches 15 mutants. `catalog_edits.pml` checks R10, drops, and the separate resolutions
of a split, each alone, and catches 7 mutants. Neither covers `u` entries, renewals, renames, pages of older revisions, key ranges or R9.

**A cost.** In 0.4.0, a running leader replaces a lost checkpoint from its memory. A leader with bounded memory cannot. So a run that has lasted ten minutes gets a second copy
in another pack, and a younger one is rewritten if the cache still has it. Manifests are a very small share of a pool's bytes.

## Policies

**Flush.** A shard flushes before a checkpoint if its recent entries exceed 1 MiB or are spread over eight checkpoint sections. The largest shards flush when the node's
share is full. A flush puts its blocks into the cache, so a merge of recent parts reads nothing.

**Compaction.** Eight adjacent tiers of one size class merge into one, in steps of one key range. A run that overlaps no other is listed again without a rewrite, so rising names
are written once. A table of 13 GB has five classes.

**Checkpoints.** Today each checkpoint lists every section of every term, and rewrites a small table after a few deltas. Instead it has one new run that maps the
changed terms to their sections, and lists the older such runs, which merge in the same way. Maintenance uses queues of changed and due shards instead of scans. A publish among 2,000
tables then writes 0.9 KB of delta, 0.4 KB of that directory, 0.6 KB in its flush and 0.9 KB in compactions. That is 2.8 KB, with little margin. The next remedy is a delta that
names the segment instead of repeating the manifest.

A part of 200 files takes 9.2 KB in its segment, and 6.7 KB in each of a flush and a compaction. That is 23 KB, before repeated segments and the second copy.

**Idle tables.** An idle shard flushes, and then costs only its header. So it stays led until the erasure period ends, or the node has too many idle shards, and a rare publish is one PUT.
The price is two PUTs for each such shard when its node restarts. An unloaded state is a header, so unloading has no size limit.

**Placement.** A move or a takeover needs memory only for headers and recent entries. Nodes gossip what they have free, and a receiver reserves it before it loads.

**Splits.** The source flushes once before it locks, so the flush under the lock is small. Writes then wait for about five store writes. If that misses 500 ms, the intent carries the last entries instead.

**Drops.** Dropped parts stay in their runs while the undo view contains them, and are purged after it. Today they are purged at once and retained, which logs each manifest three times.
Within a drop's prefix and hash range, a cursor skips the oldest tiers as far as their `max_bound_index` is below the drop's position. It then ignores a patch without a part.

**Repacking.** The repacker finds the users of an object in the `u` entries. Its record maps spans: name, version index, span index, old span and new span. The leader logs
only moves whose `u` entries still exist (R4), so applying one is unconditional. It patches the `n` or `t` entry (R10). Until a compaction, a cold resolve reads one more block for each tier with a patch, all at once.

**Format 3.** An old snapshot loads as recent entries, so a table converts by its first flush, and readers need no second path. That one load needs the memory that 0.4.0 needed.

## Stored form

```proto
message HashRange { fixed32 first = 1; fixed32 last = 2; }
message CatalogRun {
  repeated Span copies = 1;  // Each is one reference.
  uint64 index_size = 2;
  fixed32 index_crc32c = 3;
  bytes first_key = 4;       // The visible keys and hashes of this listing.
  bytes last_key = 5;
  HashRange hash_range = 6;
  bool is_narrowed = 7;      // The run has entries outside those ranges (R8).
  uint64 oldest_removal_time_ms = 8;  // Of its entries that shadow another (R8).
  uint64 max_bound_index = 9;         // The greatest position at which one of its parts was bound.
}
message CatalogTier { fixed64 id = 1; repeated CatalogRun runs = 2; }
message CatalogEdit {        // In Change, Intent and SnapshotPiece.
  bool freezes_entries = 1;
  bool clears_frozen_entries = 2;
  repeated CatalogTier removed = 3;
  repeated CatalogTier added = 4;
  fixed64 next_newer_tier_id = 5;  // Of a new tier; 0 if it is the newest.
}
message SpanMove { string name = 1; uint64 version_index = 2; uint32 span_index = 3; Span from = 4; Span to = 5;
                   uint64 removal_position = 6; }  // Of a retained part; otherwise 0.
```

The part count and the bytes of a shard are signed sums in its header. A split gives them to its first shard, so they are exact only for the whole namespace.

The calls of a database engine fit in as follows.

| Call | Stored form |
|---|---|
| `sequence` | None: it is the version index, which rises across terms and, by R7, across splits. A transaction in two phases reserves its indexes early, so it locks the shard keys in which it binds parts. |
| Attributes in listings | The listing blocks |
| Properties | A versioned header entry in each shard, changed by a transaction that locks all shards. The delimiter is part of the generation. It can change only while there is one shard, and every listing of a run, every drop and every view has the whole hash range, because it changes the hashes. |
| `ttl_ms` | A field of the part, and its `e` entry. The leader logs the removal, and measures the time like a view's lease (S66). |
| Renaming or exchanging namespaces | A transaction like a split, whose new shards are those of the other namespace. Runs do not contain their namespace's name, so no alias is needed, and scopes and receipts stay with the name. Views and undoable drops move with the parts, and the source's header names their new namespace. Feeds and page tokens of both expire. |
| Deleting a namespace | A drop, and a header flag that refuses writes and hides the name |

## What this removes

Partial leaders with their summaries, name indexes and continuations (S38); mixed generations and splits in steps; the size limits of joins and of unloading; the snapshot
after a takeover; scanned snapshots; `LocationTable` and `OperationIndex`; and two of the three writers of sorted runs. Their readers stay where format 3 stored them.

## Order of work

Each step can land alone. Steps 1 to 4 are independent.

1. The layer of sorted runs, used by receipts and the collector.
2. Compact file lists.
3. The checkpoint's directory of terms, the queues, and idle tables that stay led.
4. Every user of `PartTable` goes through lookups and cursors that can report a missing block (R4): planner, listings, views, purges, followers, fsck and repair.
5. Flushes, compactions, `u` entries, span moves, erasure and repair, with the simulator's oracles. The simulator sets the flush limit to a few entries.
6. Splits and joins by reference (R6, R7), and then the renames of namespaces.

## Review

A language model reviewed this design against the documented rules, the promises and the stored messages. It did not trace the C++ code.

| Finding | Change |
|---|---|
| A generation changes only at the resolution, and a takeover loses the lock. So R3 let a successor compact a run that its intent removes later. The second release deletes a run that another shard lists. `catalog_runs.pml` hides this, since its takeovers abort every split. | R3 covers locks and intents. Modeled. |
| A span move neither adds nor removes its key, so it had no defined flag. Without the flag, a tombstone and a patch merge into nothing, and the removed part returns. | R10. Modeled. |
| A span move depended on `u` entries, although applying a record reads no run. It also could not name a retained part. | The leader checks the entries, and a move has `removal_position`. |
| A run that a child has rewritten is not narrowed, but keeps half of the hash range after a join. A new delimiter would hide half of its parts, whose names could be bound again. | A new delimiter needs whole ranges, and hashes are not stored. |
| Two children inherit a tier's id, so after their join an edit could select the wrong tier. | Inherited tiers get new ids. |
| For the undo period, a listing of a dropped table of 20 million parts would decode 2 GB for an empty page. | `max_bound_index` |

These stay open. Each must be settled before the step that it affects.

- **Versions after an exchange (step 6).** A version is a term, an index and bits of the log's id. Two namespaces of one leader can have equal versions, so an `if_version` from before an exchange could match
  the other table's part. Tokens could include a salt of the namespace that each rename replaces. Incremental backups must then see it too.
- **Half the uploads (step 5).** The 23 KB assume one compaction. A million such parts with random names need about four, which makes 43 KB, and at least 49 KB with the second copy. The target is 25.5 KB,
  and one compaction with a second copy already takes 29 KB. Storing wide file lists once, outside the runs, would meet it, for another GET in a cold resolve.
- **Reads (step 5).** A cold resolve is one GET only with cached indexes, so a reader without a leader needs two round trips. Filters grow with the parts, so "no store read" and "bounded memory"
  both hold only up to 400,000 parts for each MB of cache.
- **The outcome of a drop (step 5)** states the exact count and bytes of its parts. The drop of a prefix would have to read its listing blocks while it holds the lock.
- **Staged parts (step 5)** have no key here. A snapshot stages a whole table, so its memory is unbounded. It cannot share runs, since each clone needs its own references to file data.
- **Erasure (steps 5 and 6).** With random names, one removal for each run rewrites a whole table in each period. S35 needs an object's age, and `u` entries are not ordered by it.
  A log that has stated a request can inherit runs from one that has not, so a source must finish the request before it prepares a split. A shard must also finish R8 before it unloads (S36).
- **Expiry (step 5).** An unloaded shard has no leader that logs it.
- **Damage (step 5).** A flush writes one pack for many shards, which has one copy for ten minutes. Its loss costs all of them a key range in all older tiers (R9), which with random names is nearly the whole table.
  Writing both copies at once avoids that, but exceeds the 3 KB of a publish.
- **The models.** In `catalog_runs.pml`, a retained part is a global variable, so no search checks that it follows its name, and a view's position is stored for each name, so R7's mapping is assumed.
  Neither model has the collector's cuts. A split must pin its epoch (S16) before it reads the lists of its sources.

## Decisions after the review

| Point | Decision |
|---|---|
| Damage | Every flush and compaction writes both copies before its record. A table must not depend on one object, even if a publish then causes about 4.3 KB instead of 3. Deltas that name their segments win 0.8 KB of that back. |
| Half the uploads | A file list above 2 KB becomes a span of its part, next to the small files. Records count it and the repacker moves it, so no flush or compaction rewrites it. A part of 200 files then takes about 10 KB, and its cold resolve two GETs. Step 2 measures this against lists in the runs. |
| Versions after an exchange | The nonce of a new term mixes the namespace's name into the log's id. A rename refuses, and names the part, only if a name has equal versions in both namespaces, which terms of format 3 allow. It compares them only if both have had such a term with the same nonce. |
| Staged parts | They get the key `s` try id, name, and are flushed like other entries. The limit of 512 MiB for snapshots stays. |
| The outcome of a drop | The index has the signed part count and bytes of each block, so only the two blocks at the ends of a prefix are read in each tier. Narrowed runs are counted before the lock. |
| Erasure | A source finishes a request before it prepares a split, and a shard finishes R8 before it unloads. The index has each block's oldest write time. One rewrite of a table in each period is what 0.4.0 does. |
| Expiry | The entry in `unloaded/` has the earliest expiry as its wake time, as for views. |

# Independent check of the new features

A model that wrote none of the code used the features added after e7854792, with the manual as its only guide. It ran real processes against the emulator,
on a 32-core machine with a load average of 23 to 69. So this check says nothing about speed.

## Promises and runs

| Feature | Promise | Runs | Commits |
|---|---|---|---|
| Shared and following backups | Each namespace is that of one instant, no transaction is divided, the report's instants bound the state, and any worker may fail | 4 fault runs of 50 to 80 s | 00ea710d (2), f439c4a6, 6656b2f6 |
| `deed recover` | It stops the runs, completes a begun update, and ends the role as a destination | After each backup fault run; 54 races with followers; killed runs; a backup of 0.4.0 | 00ea710d to 6656b2f6 |
| Renames and exchanges | They are atomic, parts keep their sequences, and views, revisions and undo stay with the old name | 6 fault runs of 50 to 60 s; 149 concurrent transfers during kills; 79 renames by DuckDB during inserts | 9c291e59 (2), 5ea5669c (2), f439c4a6, 7df63d93 |
| Sequences in copies | A snapshot, restore, backup or import keeps them, and later parts get higher ones | Compared in those fault runs; the bounds | The same |
| Restores | `--keep-existing` binds no part beside its merge | Merges combined with renames, drops and undo | 9c291e59, f439c4a6, 6656b2f6 |
| Disk cache | Damage changes no answer, it survives restarts, and an erasure or its age empties it | 9,352 verified reads while its files were corrupted, truncated, swapped and removed; the C API in three modes; DuckDB | ff25a17c, f439c4a6 |
| Audit and permissions | The log has each transaction with its principal, and a permanent drop needs `erase` | 3,018 parts across splits and four restarts, each listed once with its principal; a pool of 0.4.0 | 9c291e59 |
| `deed top`, token rates | Rates are summed over the nodes, and a credential keeps to its limit | Five paced workloads; both limits on the API, and bytes on the gateway; reloads | 9c291e59 |
| `memory-limit` | It bounds the resident memory | Ten workloads at 256 MiB, by `VmHWM` | 6b38e988 |
| Open uploads in Python | Parallel files give the manifest id of an archive, and only idle uploads are displaced | Failing and slow sources, and a killed node | ff25a17c |

Each feature also got bad options or bad input.

In the fault runs, six writers kept a history of what they sent and got back. Three nodes were killed and paused, and the store had brownouts.
Backup runs also killed, paused and cut off three followers. Transfer runs also restarted nodes and cut them off from the store.
The collector ran every second with a retention of 10 to 12 s. Most runs split and joined a table. Two used zonal logs, and one started from a pool of 0.4.0.

Listings, views, snapshots and the backup were compared with that history, including sequences and file bytes. Four transfer runs also replayed the feed.
Each run ended with `deed fsck --verify-data`. The transfer runs then deleted their tables, erased them, and searched the store for their attributes.
None of these runs found a violation. Every finding came from a short scenario.

## Findings

| | Finding | Found on | State |
|---|---|---|---|
| 1 | After a recovery, the followers' error advised `--adopt`, which then overwrote the recovered pool. | 00ea710d | Fixed |
| 2 | One put with the greatest permitted `sequence` made every backup of the pool fail. At 2^60, six exchanges then overflowed it. | 00ea710d, 9c291e59 | Fixed |
| 3 | A recovery that completed an update printed the instants of the run before it. | ff25a17c | Fixed |
| 4 | A recovery before the first complete run succeeded, and dropped the copied parts. | ff25a17c | Fixed |
| 5 | A restore bound parts beside their merge after an undone drop, after a rename and its reversal, and after a drop with a put. | 9c291e59 | Fixed |
| 6 | A follower that reaches only the destination raises the lag from 1 s to 115 s, in each run again. | ff25a17c | Open: `backup_worker_without_source_stalls_runs` |
| 7 | A token with `bytes-per-second` could not commit a staged part above its rate times its timeout. | 9c291e59 | Fixed |
| 8 | The manual's command to undo a drop after a rename bound merged parts again. | f439c4a6 | Fixed |
| 9 | An open view of a table without properties could not be restored after the table was renamed away and back. | f439c4a6 | Fixed |
| 10 | Followers made 4 of 20 recoveries fail, twice with the advice to remove a stored transaction. | f439c4a6 | Fixed: 0 of 20 |
| 11 | A snapshot of 80,000 parts took a node with a limit of 256 MiB to 674 MiB. | 6b38e988 | Fixed for a single snapshot, after this check |
| 12 | The properties of 1,500 tables took that node to 351 MiB. | 6b38e988 | Open: `properties_exceed_memory_limit` |
| 13 | That node answered 413 to the first page of a table's audit log. | 6b38e988 | Fixed |
| 14 | That node commits a part of 100,000 files, and answers 413 to its reads. | 6b38e988 | Fixed for uploads, after this check |

Each fix was confirmed by its scenario on 6656b2f6, and that of 13 on 7df63d93. The other independent check found 8 and 9 first.
The open ones are scripts in `tests/reproductions`.

These smaller points were not fixed or checked again:

- A refused rename makes its source and its target appear in the listing of namespaces, although neither was ever written.
- After a rename, the gateway answers a PUT into the old bucket with `NoSuchKey` instead of `NoSuchBucket`.
- DuckDB's `CACHE_DIRECTORY '~/cache'` creates a directory named `~`.
- The example of `docs/disk-cache.md`, with 500 GiB, does not start with a `memory-limit` of 4 GiB. Only `docs/operations.md` explained why.

## Wrong guesses

- `deed gc erase` seemed to hang beside a follower. It takes 100 s with the default `gc-interval`, also without a follower, and 90 s in 0.4.0.
- Finding 6 was first reported as a hang. A run of 200 s showed that it ends after two minutes.
- TTLs that expire in the backup during an update were expected to refuse its stored transactions. Two runs of 50 s showed no failure.

## Not covered

Real S3, MinIO and SeaweedFS; more than three servers or followers; partitions between nodes; a full or slow cache disk; the default `memory-limit` from a cgroup;
limits above 256 MiB under memory pressure; the C++ interface; `deed repair` after a transfer; and changes after 7df63d93.

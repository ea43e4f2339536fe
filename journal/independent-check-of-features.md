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
| 6 | A follower that reaches only the destination raises the lag from 1 s to 115 s, in each run again. | ff25a17c | [Fixed](bugs/backup_worker_without_source_stalls_runs.md) |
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

## The remaining tasks

Another model that wrote none of the code did these from the manual alone, on 5868c0e5. [release-checks.md](release-checks.md) describes its clean system.

| Task | Result |
|---|---|
| Build the image | The Dockerfile's commands work in that system. No container engine ran. |
| Apply the manifests | The API server of Kubernetes 1.34 accepts them, and its controller creates three pods under the `restricted` policy. No kubelet ran. |
| Run two nodes as process 1, each in its own network | They forward over IPv4 and IPv6, and take `memory-limit` from simulated cgroup files. SIGTERM ends them, also while they wait for the store. |
| Misconfigure the peer address | With a public address and no `peer-listen`, a node warns that it listens on loopback. `deed status` names a failed DNS lookup. A node whose store has no DNS record does not start serving. |
| Find a slow request | Its line has the stages, the principal and the `traceparent`. |
| Read an embedded node's metrics | They tell a table with 10 writes from one with 1, and `promtool check metrics` accepts them. |
| Write a client in another language | With types that `openapi-typescript` generated, a client computes aligned ids, publishes, retries, merges and reads. No generator for Go or Java was available. |
| Use the C interface | The example builds against the Debian package, and runs. |
| Correct an access file | Each of seven errors names its line and cause, and none shows the secret. A file with CRLF and a byte order mark works. |

## Not covered by the first check

Real S3, MinIO and SeaweedFS; more than three servers or followers; partitions between nodes; a full or slow cache disk; the default `memory-limit` from a cgroup;
limits above 256 MiB under memory pressure; the C++ interface; `deed repair` after a transfer; and changes after 7df63d93.

## The changes for the release

A third model that wrote none of the code tested the changes after 5868c0e5, from the manual, on real processes and the emulator. It read the code to explain findings and to choose further cases. The load average was 56 to 106.

| Area | Runs | Commits | Result |
|---|---|---|---|
| Restores beside merges | Random sequences of inserts, merges, drops, renames and restores, compared with a model of the rows: 730 sequences, 158 of them on tables that split; then 7,353 and 1,136 | a2286e74; 8bfd306f, 73afa047 | Findings 15 to 17 |
| Interrupted restores | 14 restores of 9,000 parts beside three mergers, with overlapping commands, killed commands, killed nodes and ambiguous writes. Six ran on nodes that split tables. | b9dde1a7 | Each row was there once. |
| Restores of 0.4.0 | 27 recipes on 0.4.0, on this release and across the upgrade, on plain and split tables; then 29 on plain ones | a2286e74; 8bfd306f | Finding 18 |
| `deed fsck` | Checks and rebuilds beside several transfers a second, with missing and corrupt blobs | a2286e74 to a938b7a6 | Finding 19. No rebuild lost a part. |
| Connections, splits and staged uploads | Twelve fault runs of 60 to 90 s, with 25,648 commits; see below | a2286e74 to 31949d9a | No violation |
| Rotation of the secret | A node that cannot read the new secret, for both start orders of two nodes | a938b7a6 | It committed nothing until it reached the store. |
| Shared backups | Eight runs in which one of three workers was paused or slow, lost its source or its destination, or got read errors or corrupt reads, or all lost the source | b9dde1a7 | Each backup equaled its source. Finding 20. |
| Collector | 2.4 million seeded blobs, a permanent drop of 400,000 of them, two kills and an erasure | b469e99f | The number of remaining blobs was exact, `fsck` passed, and the erasure took 32 s. |
| Erasure | 17 erasures beside renames and exchanges, and one after each fault run | a2286e74 to 31949d9a | No removed bytes stayed in the store. Finding 21. |
| `memory-limit` of 256 MiB | Snapshots, listings, transfers, transactions, restores and uploads up to their limit | a938b7a6 | Finding 22 |

In the fault runs, nine writers recorded their puts, merges, renames and clones, and compared reads and listings on any node with that record. Three nodes split and joined two tables, with a retention of 10 s.
They were killed, stopped, paused and cut off from the store, and two exchanged their peer ports. Writes were ambiguous, and the secret was rotated. In seven runs, one node could connect to the others but had an
unreachable or a foreign address. Three runs had three following backup workers with faults of their own, and compared the recovered backup with the record.

| | Finding | State |
|---|---|---|
| 15 | An undo bound a part beside its merge, after the restore of another state and a rename. | Fixed in 8bfd306f |
| 16 | So did the undos of two drops with a restore between them. | Fixed in 8bfd306f |
| 17 | So did an undo after a restore into a staging table and an exchange. For the same state, that was new in 8bfd306f. | [Fixed](bugs/undo_after_exchange_with_restored_copy_duplicates_rows.md) in 73afa047 |
| 18 | Three kinds of restore that worked in 0.4.0 failed without a step in the changelog. Drops and restores of 0.4 escape the check for merges. | Added to the changelog |
| 19 | `deed fsck` exited with 0 although a renamed table had a missing or a corrupt blob. | Fixed: [corrupt](bugs/fsck_skips_data_of_renamed_table.md), [missing](bugs/fsck_misses_lost_blob_of_renamed_table.md) |
| 20 | A worker that could list the source but read no blob held a run for 137 s, with a `--worker-timeout` of 4 s. It then failed, and the others completed the run. | Added to the manual |
| 21 | An erasure of a quiet pool took 8 s without earlier exchanges of a large table, and 70 s after 40. After about 200, it exceeded its timeout of 100 s. The inherited views end one after the other. | Added to the manual |
| 22 | A transaction of renames took a node with a limit of 256 MiB to 463 MiB, and a restore to 601 MiB. | Open: [renames](bugs/renames_of_wide_parts_exceed_memory_limit.md), [restore](bugs/restore_of_wide_parts_exceeds_memory_limit.md) |

**The slow source link is no bug of the backup.** With the emulator's limit of 1 MB/s, a backup of 40 parts of 4 MiB copied nothing in 210 s. The emulator sends the first byte of such a response after 4.2 s, its whole transfer time.
Through a TCP proxy with the same rate, the backup completed at about that rate.

**A wrong guess.** The random sequences first shared one pool. After 8bfd306f, the restores of one sequence made the undos of the others fail, which hid finding 17 until each sequence dropped `.deed-restore` first.

**Not covered.** Packet filters and NAT, more than three nodes, real stores, zonal logs, and splits that saturation triggers instead of `split-load`.

## `deed fsck` after its fix for moves

The same model tested 2f21c893, which it did not write, on real processes and the emulator. The load average was 75 to 128 on 32 cores. The runs with moves had rounds of 1 s and a retention of 3 s.

| Runs | Result |
|---|---|
| 50 checks beside renames and exchanges of tables, 34 of them beside splits; 37 with 30 missing or corrupt blobs | Each damaged part was listed, some twice, and no intact one. |
| 36 checks beside those moves and renames of the damaged parts, with pauses of up to 8 s, and 16 kills of nodes or 30 splits and joins | None exited with 0 on a damaged pool. After a pause, one listed 8 of 12 damaged parts, and one ended by SIGHUP, whose sender was not found. |
| 7 repairs with `--discard-lost` beside those moves | Only damaged and listed parts disappeared. Three exited with 1, and the last of them left a listed part that kept moving. |
| A node that starts, renames a damaged table and is retired during a pause of the check | The check exited with 0. [Fixed](bugs/fsck_misses_move_in_retired_log.md) |
| With that fix: 52 checks and 8 repairs beside moves and 27 kills | Each damaged part was listed, and no intact one. One repair exited with 1, and the final pools were intact. |

No check of a healthy pool under `deed bench` reported a problem. The figures are medians of the duration, and maxima of the resident memory.

| Pool | Option | Runs of each | 5868c0e5 | 2f21c893 |
|---|---|---|---|---|
| Up to 7,600 parts, 400 parts/s | | 22 | 0.9 s, 75 MiB | 0.9 s, 73 MiB |
| | `--verify-data` | 22 | 2.5 s, 181 MiB | 2.6 s, 179 MiB |
| 10 million seeded blobs, 200 parts/s | | 1 | 44 s, 939 MiB | 42 s, 843 MiB |
| | `--verify-data` | 1 | Killed unfinished after 314 s, 901 MiB | Killed unfinished after 314 s, 926 MiB |

**Not covered.** A complete verification of the seeded pool, and the cost of following the logs of a fleet. The fix of the retired log has had no independent check.

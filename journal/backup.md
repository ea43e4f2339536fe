# Backup of a live pool

## Problem

Every copy of a live pool by `mc mirror` was unreadable: a listing is no instant, and the collector deletes objects while they are copied.

## Decision

The backup is a client of two embedded nodes. It reads views of the source, and commits ordinary transactions in the destination. So it
needs no new rule of the protocol, no stored format and no second reader, and the result is a pool by construction.

| Choice | Reason | Not built |
|---|---|---|
| Copy parts | The copy has no garbage, and can be verified against the manifests. | Copying the stored objects at a cut needs a pin on all deletion, and bindings and heads written for that cut. |
| Stage all parts in one namespace, named by a digest of the source version | A kill changes no table. A later run opens new views and still finds the copies. A late write of an older run stores the same content, so staging needs no fence. | A staging namespace per table doubles the namespaces for ever, and every put would need the fence. |
| Find the changes by listing both pools | It works after any interval, and notices parts that the backup has lost. | The feed and a view last 8 minutes and a day. Keeping a view between runs would also retain the source's garbage. |
| Store 16 bytes per copied version | A listing has no attributes, and a concatenated part gets another manifest id. | Comparing manifest ids would miss the first and copy the second in every run. |
| Switch by clones in one transaction, and by a snapshot only above 10,000 changes | An update writes only the manifests that changed. | A snapshot in every run rewrites all manifests of the table twice. |
| Bind the staged name by a rename, after the read-back | A resumed run need not read its earlier copies again. It costs a second commit per part. | |

A claim in the destination fences the switches, and precedes the views. So of two overlapping runs, the one that can still switch has the later instants.

[backup-at-scale.md](backup-at-scale.md) has the workers, the followers and the reuse of files.

## No common instant

A view belongs to one namespace, so a transaction across namespaces can fall between two views. A common instant would need a cut
like S43 over all shards of the pool, which delays every writer. Version 0.3.0 only reported the window, and so could lose a renamed part.
[The fix](bugs/known_10_backup_loses_moved_part.md) delays only the transactions across namespaces.

## What failed

- The first switch resolved each staged part for its version and manifest size. Each resolve is a store read, and they ran in sequence.
  The test's update of 10,002 parts took 60.9 s with the `express` model. Taking the sizes from the staging, and the unchanged parts
  from a snapshot, made it 6.4 s.
- A part's commit had retries inside the retries of its job. With `--timeout 3`, a destination that corrupts reads failed the run after 40.1 s. With one level, it takes 12.6 s.

[The last section](#timings) has the timings. Small parts reach about 500 a second: each takes two commits and five reads in sequence, on one of 256 threads.

## On the injected runtime

The commands had 50 of the first 251 located bugs, and no simulator ran them, because they used 256 threads and the blocking library. Their protocols are now coroutines in
`src/copy`, `src/migration` and `src/backup`. The command supplies only the nodes, the local files and the output.

| Choice | Reason | Not built |
|---|---|---|
| The protocol has its own runtime, and calls each node through a `RuntimeLink` | The same code crosses threads in the command, and runtimes of one thread in the simulator. | Both nodes on one loop would share a thread, which receives about 1 GB/s. |
| Bytes pass in batches of up to 4 MiB to concurrent consumers on workers | Hashing, copying and writing a file overlap, and a small part needs no worker. | Simulated threads would keep the blocking code, but need a second scheduler. |
| The phases are separate modules that exchange plain data | Staging needs no fence, so other processes can share it. Planning can come from the feed, and the replay of stored transactions needs no source. | |

The scenario found no bug of the protocol in its first 600 seeds. It catches all ten mutants. `import_overwrites_marker` first needed 222 seeds, because a read of the source took no time.
Such reads now take up to 20 s.

Version 0.4.0 and the new code ran alternately, three times each, against one emulator with the `s3` model at a load average of 45 to 62. These are the medians in seconds, old and then new.

| Parts | Import | Repetition | Import from S3 | Export | Backup |
|---|---|---|---|---|---|
| 10,000 of 10 files of 1 KiB | 15.8, 15.5 | 7.9, 7.7 | 18.0, 18.9 | 6.9, 6.9 | 23.8, 24.4 |
| 600 of 2.2 MB | 8.2, 8.4 | 2.4, 2.2 | 8.9, 9.4 | 4.3, 4.7 | 13.7, 14.6 |
| 12 of 8 files of 12 MiB | 4.5, 4.9 | 1.0, 0.9 | 6.0, 4.5 | 3.3, 3.2 | 9.5, 8.2 |
| One file of 1,200 MiB | 4.9, 4.2 | 0.9, 0.9 | 6.3, 6.2 | 4.7, 4.0 | 10.4, 10.0 |

The port alone was up to 9% slower for the first two shapes, although it used less CPU time. Two changes then each saved one round trip per part. An import reads a name and its marker
concurrently, which affects the first three columns. A backup lists its staged parts once instead of resolving each, which affects the last. The second comparison had a load average of 45.

| Parts | Import | Repetition | Import from S3 | Export | Backup |
|---|---|---|---|---|---|
| 10,000 of 10 files of 1 KiB | 15.8, 13.3 | 8.1, 5.6 | 18.7, 16.7 | 6.9, 6.8 | 23.7, 21.3 |
| 600 of 2.2 MB | 8.9, 7.2 | 2.4, 1.8 | 8.5, 8.9 | 4.4, 4.4 | 13.8, 12.8 |

Copying the 10,000 markers of the first shape added 0.5 s to its backup. A backup without changes took 5.7 and 5.8 s for the first shape, and 5.4 and 6.5 s for the second. That difference was not explained.

The single listing was a mistake. With it, `test_commits_of_many_small_parts_finish[backup]` failed in 5 of 10 runs, and without it in none of 14. Version 0.4.0 failed in none of 10.
The likely reason is that the lookup waits behind the link's queue, and so keeps a new try from adding bytes while [hedges fill that queue](bugs/hedges_multiply_uploads_behind_proxy.md). That was not traced.
Each try now makes the lookup again, concurrently with the resolve in the source, and 40 of 40 runs passed. At a load average of 100, a backup of 4,000 small parts then took 16.1 and 16.0 s,
and one of 600 parts of 2.2 MB 17.5 and 15.4 s. A backup without changes was no slower than the old one in that comparison.

## Timings

`PYTHONPATH=scripts python3 tests/e2e/time_backup.py`, one run between two emulators with the `s3` model. The 32-core AMD EPYC machine had a
load average of about 90 from other work. Times are seconds, with the command's start.

| Pool | First backup | After 1% new parts | After no change |
|---|---|---|---|
| 2,000 parts of 10 files of 1 KiB | 7.8 | 4.4 | 3.2 |
| 20,000 of them | 38.1 | 5.0 | 4.3 |
| 2,000 of them in 100 namespaces | 9.8 | 5.4 | 4.1 |
| 20,000 of them in 1,000 namespaces | 59.8 | 16.4 | 10.6 |
| 10 parts of 4 files of 8 MiB (one new part) | 6.2 | 4.8 | 3.3 |
| 100 of them | 15.4 (0.22 GB/s) | 4.4 | 3.4 |

# Backups at scale

## Problem

One process copied 0.22 GB/s, so 2 PB would take 105 days. A clone that added one byte to eight parts downloaded 517 MiB from each store. Nothing followed the source, and a recovery needed a shell loop.

## Reused files

A copy is a `clone` of a part that the destination has verified, with an upload of the other files. The manifests decide which files are equal, so the choice of the base is only a hint.
In the test, ten derived or renamed parts of 3 MiB transfer 9 bytes of files, and each store serves less than 1 MiB.

| Option | Why not |
|---|---|
| Ask the destination for each chunk's blob | A blob may exist without a read-back, and packed files have none. It would cover concatenations. |
| An index of clones, by the digest of a file | Its entries would keep removed data stored. |
| Resolve all large parts of the destination in each run | The record of 40 bytes for each part caches that. |

## Workers

The leader is the run that has the claim, so S103 stays the only fence. It assigns tasks through parts of `.deed-backup`, and replaces the single staging loop only in a shared run.

| Option | Why not |
|---|---|
| `--share I/N`, as for imports | A killed share needs an operator, and each share would have its own views. |
| Workers take tasks from a queue | They would race for the same task. The leader must watch them in any case, to end the run. |
| Leases as TTLs | Only a server removes an expired part, and a backup may have none. |

[The last section](#scaling-and-lag) has the figures, which mostly miss the target. An earlier series with 100 parts of 4 MB for each worker took 55.6, 49.5 and 59.1 s with 1, 2 and 4 workers.
In a run with 8 workers and 320 parts, the three that were inspected copied 40 or 41 each. It took 5 s before the first byte, of which the probe of the new pool is a part, and 10 s after the last upload.
That fixed time is what the comparison at equal size loses, as far as it was traced. One worker alone uses only 55% of its link.

Small parts scale worst. Their bytes and both their commits pass through the worker that leads `.deed-backup`, and one process switches them. [The measurements](#bottlenecks-and-remedies) show the commits.
A staging namespace for each worker would remove the first, but a resumed run must then search all of them.

## Following

A follower repeats whole runs. Planning from the feed would make a run proportional to the changes, but the feed lasts 8 minutes, and the version record and the check before a switch would still list each changed namespace.
The lag was measured only on new pools for 90 s, and nothing was measured above 8 nodes. One leader will not switch the 40,000 parts a second of 300 nodes; that needs several destinations.

## What failed

The simulator did not catch `recovery_skips_pending_switches` at first, in two searches of about a minute. A run sends eight switches at once, so a pause rarely divides an update.
With a run that switches one namespace at a time, seed 5 catches it. Seeds 1 and 2 catch the two mutants of S160. All three were switched on in one build, and not run by `check_mutants.py`.

## Scaling and lag

`PYTHONPATH=scripts python3 tests/e2e/time_backup_workers.py scaling --workers 1 8 --part-bytes B --parts-per-worker N` times a first backup, with the start of the commands.
Each worker has a link of 20 MB/s to each store. These are single runs on that machine, at a load average of 55 to 76. The target is 0.8 of linear.

| Parts for each of 8 workers | One worker copies | Seconds with 1 | Seconds with 8 | Fraction of linear |
|---|---|---|---|---|
| 100 of 4 MB | An eighth | 50.1 | 64.2 | 0.78 |
| The same | All | 290.3 | 64.2 | 0.57 |
| 500 of 500 KB | An eighth | 57.6 | 66.0 | 0.87 |
| 4,000 of 10 KB | An eighth | 17.2 | 49.2 | 0.35 |

`time_backup_workers.py lag --nodes N --workers W --duration 90` follows a new pool under the [reference workload](../docs/benchmark.md) of 133 parts/s for each node. The target is a lag below a minute.

| Nodes | Workers | Median lag | Greatest lag | Load average |
|---|---|---|---|---|
| 3 | 1 | 12.5 s | 17.9 s | 40 |
| 8 | 4 | 14.7 s | 21.2 s | 89 |

## Bottlenecks and remedies

These runs have the same set-up, with temporary timers around the steps of a run and of a part. The load average was 64 to 78, so repetitions differ by up to a third.

| Parts for each worker | Seconds with 1 worker | Seconds with 8 | Fraction of linear, by the medians |
|---|---|---|---|
| 100 of 4 MB | 40.1, 40.5, 42.9, 46.2 | 55.3, 55.6, 63.7, 64.2 | 0.70 |
| 4,000 of 10 KB | 18.5, 19.3, 24.8 | 43.1, 43.6, 43.7, 53.0 | 0.44 |

Only the staging is shared. The other steps take about 7 s with one worker, and 13 s for 32,000 parts, of which their switch and the removal of the staged copies take 6 s.

**Small parts wait for the log of one leader.** Each takes two commits in `.deed-backup`. Together they took 470 ms with one worker, and 1,030 to 1,490 ms with eight. That is two thirds of a part's time,
and a worker has 256 parts in flight. Two guesses were wrong: links of 2 GB/s still took 42.8 s, and the coordinator used only 0.4 of a core.

**Parts of 4 MB wait for the window for small parts**, which starts at 64 KiB. The mean wait was 15 s with one worker, and from 12 to 24 s among eight. Their transfers took about as long in both cases.
A run of this size assigns equal shares at its start, so it ends with its slowest worker.

| Remedy, one run each with 8 workers | 10 KB | 4 MB | Why it was not kept |
|---|---|---|---|
| A worker writes its payloads into its own packs, so the leader's log has only records | 41.9 s | | It gains almost nothing alone. |
| The window never falls below 32 MiB | 46.0 s | 61.4 s | It gains nothing alone, and commits would time out on a slow link. |
| The coordinator stages no part | 48.7 s | 68.7 s | One link stays unused. |
| The first two | 35.4 s | | It has the fault of the second. |
| All three, with `--concurrency 1024` | 30.6 s | | It has the faults of both, and reaches only 0.63. |

A staging namespace for each worker remains untried. It changes the stored state of a backup.

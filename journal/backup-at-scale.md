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

[backup.md](../docs/backup.md#performance) has the figures, which mostly miss the target. An earlier series with 100 parts of 4 MB for each worker took 55.6, 49.5 and 59.1 s with 1, 2 and 4 workers.
In a run with 8 workers and 320 parts, the three that were inspected copied 40 or 41 each. It took 5 s before the first byte, of which the probe of the new pool is a part, and 10 s after the last upload.
That fixed time is what the comparison at equal size loses, as far as it was traced. One worker alone uses only 55% of its link.

Small parts scale worst. Their bytes and both their commits pass through the worker that leads `.deed-backup`, and one process switches them. The shares of those causes were not measured.
A staging namespace for each worker would remove the first, but a resumed run must then search all of them.

## Following

A follower repeats whole runs. Planning from the feed would make a run proportional to the changes, but the feed lasts 8 minutes, and the version record and the check before a switch would still list each changed namespace.
The lag was measured only on new pools for 90 s, and nothing was measured above 8 nodes. One leader will not switch the 40,000 parts a second of 300 nodes; that needs several destinations.

## What failed

The simulator did not catch `recovery_skips_pending_switches` at first, in two searches of about a minute. A run sends eight switches at once, so a pause rarely divides an update.
With a run that switches one namespace at a time, seed 5 catches it. Seeds 1 and 2 catch the two mutants of S160. All three were switched on in one build, and not run by `check_mutants.py`.

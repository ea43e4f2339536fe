# Targets of containers, audit, attribution and backups

Each task needed a test on real processes, and a check from the manual alone by someone who did not write it. [independent-check-of-features.md](independent-check-of-features.md) has those checks, which models ran.
The tests are in `tests/e2e`, unless a path is given.

| Target | Figure | Method | Result |
|---|---|---|---|
| Process 1 ends on SIGTERM | | `test_process_id_1.py`; the second check | Met |
| No silent fallback of the peer address | | `tests/faults/test_peer_address.py`; the second check | Met. A node with a public address still listens on loopback by default, with a warning. |
| One `memory-limit` that holds | [170 MiB at a limit of 256 MiB](memory-budget.md#one-limit-for-the-process) | `test_memory_limit.py`; both checks | Met for that mix. Concurrent snapshots and large properties exceeded it in the first check; the README lists what is still open. |
| A Dockerfile, manifests and a tarball | | `tests/packaging/test_container.py`; the second check | Met in namespaces. No container engine ran. |
| Principals, `deed log` and a permission to erase | | `test_audit.py`; the first check | Met |
| `deed top`, bounded metrics, slow requests, embedded metrics and rate limits | | `test_attribution.py`; both checks | Met |
| Backups skip stored content | [Ten derived parts of 3 MiB transfer 9 bytes of files](backup-at-scale.md#reused-files) | `test_backup_workers.py`; the update in [the upgrade check](release-checks.md#upgrade-and-changelog) | Met |
| 0.8 of linear with 8 workers | 0.87 for parts of 500 KB, in one run; 0.70 for 4 MB; 0.44 for 10 KB | `time_backup_workers.py scaling`, with a size that grows with the workers, at load averages of 55 to 78 | **Missed** for two of three sizes; see below. |
| A lag below a minute at the reference rate per node | [At most 21 s](backup-at-scale.md#scaling-and-lag) | `time_backup_workers.py lag`, for 90 s on new pools | Met with 3 and 8 nodes. Larger fleets were not measured. |
| A recovery without a manual replay | | `test_backup_workers.py`; the first check | Met |
| The simulator runs backups and migrations | | `deed-sim --backup` | Met |
| An OpenAPI description and a C interface | | `test_openapi.py`, `tests/packaging/test_packages.py`; the second check | Met |
| No cost for 5xx replies; the facts about S3 | | `tests/bench/test_bench_command.py`; a reading of operations.md and zonal-logs.md | Met |
| Errors of the access file name their cause | | `test_scoped_access.py`; the second check | Met |
| The publish path is not measurably slower | [518,383 instructions before attribution and principals, and 518,456 after](attribution.md#cost) | Callgrind, one run each | Met. A `memory-limit` of 512 MiB [costs 9% more CPU time](memory-budget.md#one-limit-for-the-process). |

[backup-at-scale.md](backup-at-scale.md#bottlenecks-and-remedies) has the runs for the missed target:

| Size | Measured bottleneck | Seconds with 8 workers | Remedies, of which none was kept |
|---|---|---|---|
| 10 KB | Two commits through one log take 1,030 to 1,490 ms instead of 470 ms. | 43 to 53 | Own packs: 41.9. A larger window: 46.0. No staging by the coordinator: 48.7. All, with more concurrency: 30.6. |
| 4 MB | The mean wait for the window differs among the workers, from 12 to 24 s, and the slowest ends the run. | 55 to 64 | A larger window: 61.4. No staging by the coordinator: 68.7. |

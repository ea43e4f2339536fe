# Release checks

These are the checks that CI does not run. The last section covers 0.6.0, and the others 0.5.0. For that release, a model that wrote none of the code ran them on commit 5868c0e5, on a 32-core machine with a load average of 28 to 96.

## Reproductions

The 281 tests that need no idle machine took 13 minutes with nine workers, and 102 minutes in sum: 262 passed, 12 were open bugs, and 7 failed. No fixed bug had returned.

| Script | Cause | Evidence |
|---|---|---|
| `restore_expires_after_shard_move`, `slow_store_clock_breaks_restore_before` | Outdated. Logs merge 5 s after a start instead of a minute, and the scripts waited 5 or 6 s. | The first failed in 3 of 13 runs, and in 0 of 12 with 0.4.0. In three of four traces, one node took all shards 5 s after the split. |
| `gateway_try_executes_after_other_receipt_expires` | A race in the script. A receipt that is archived beside later ones expires with them. | With a retention of 60 s, such a receipt expired after 133 s, also with 0.4.0. Otherwise it takes 72 s. |
| `repair_leaves_stale_shard_map`, `repair_lists_loss_for_retired_log` | Outdated by a new flag and a new key | Their set-up errors |
| `expired_aligned_id_is_rejected_outside_home` | It could not import the client. | It passes with the import. |
| `gateway_etag_fails_java_sdk` | `./run` installs no SDK. | With the SDK of Trino 434, it passes, and shows the bug with 0.4.0. |

The merge of logs could also leave `known_21_restore_reorders_with_clock_error` and `slewed_clock_reorders_restore` with one leader, so that they passed without a second clock.
Four more scripts needed a variable that `./run` did not set. [weakened-tests.md](weakened-tests.md#reproductions-before-050) lists the changes.

With the programs of 0.3.0, four of the changed scripts show their bugs: the two with a wrong clock, `repair_lists_loss_for_retired_log` and that of the gateway's receipt. `slow_store_clock_breaks_restore_before` passes there, since its bug
was found on a later commit. `restore_expires_after_shard_move` now passed 9 of 9 runs.

`rejected_erase_ends_undo_while_paused` and `drop_after_upgrade_restores_any_earlier_time` pass, and show their bugs with 0.3.0. For that run, the first one omitted `--end-undo`, which 0.3.0 lacks.

A second run, on c57dd56e with six workers, took 17 minutes and had no failure: 273 passed, 14 were open bugs, and that of the Java SDK was skipped.

A wrong guess was that the load made the clock comparisons of S91 inconclusive. The control passed under the same load.

## Ceph

`./run test-ceph` passed both tests on Ceph RGW 16.2.

## Packages

The clean system was a `debootstrap --variant=minbase` of Debian 12, with 88 packages. It ran under `chroot` with its own mount, process and network namespaces, and shared the machine's kernel.
The programs ran as an ordinary user, and had only loopback. No systemd and no container engine ran.

| Package | Also installed | Result |
|---|---|---|
| Tarball, under a path with a space | Nothing | The README's commands work. |
| Debian package | Its 19 dependencies, without recommendations | The README's commands work. |
| The same | `curl`, `jq` | The tutorial works. |
| Library | `g++`, `cmake`, `make` | The code of library.md compiles with `-Wall -Wextra -Werror` and publishes. The C example and two C++ examples run. |
| Wheel | `python3-venv` | The first three examples of python.md run. |
| DuckDB extension | DuckDB 1.4.3 of conda-forge | The example of duckdb.md runs in the CLI, and Python reads its table. |
| systemd unit | `systemd` | `systemd-analyze verify` accepts it. Its command runs as its user with the example configuration, and stops on SIGTERM. |

The manual did not say that the unit's user must be able to read the key, or how to give it a writable directory for a disk cache.

## Upgrade and changelog

Three nodes of 0.4.0 with a drop, a view, an import and a backup were upgraded by the changelog's steps. A new node refused to start while they ran. Afterwards the listing was equal, a retry got its outcome,
the drop could be undone, the feed continued from an old revision, and the backup was updated and recovered.

To find the breaks, the end-to-end tests of 0.4.0 ran against the new programs, except those of the emulator and the demo. Of 609, 21 failed:

| Count | Cause |
|---|---|
| 9 | The changelog's breaks of imports, erasures, backups and views |
| 5 | New fields in replies, which the changelog now mentions |
| 2 | Comparisons with the old manual |
| 5 | A fixed bug, a half-closed connection that now gets its outcome, a node that has a lost segment in memory, and the claim and the import markers in a backup |

No option of a command was removed. Nine counters were, which the changelog lacked, as it did that the command of 0.4 rejects aligned ids, and that the first update of a backup commits its parts again.

## Version 0.6.0

These model-run checks ran on 49941c5c and on later commits of that version, beside other work.

| Check | Result |
|---|---|
| New simulator seeds from 20,000,000: 35,000 of the main scenario, 10,500 with `--damage`, and at least 1,500 of each other scenario | [One failed](bugs/exchange_with_lost_records_on_both_sides_loses_parts.md). |
| 66 recorded histories, with about 72,000 operations and 770 faults | No violation |
| `tests/ceph` | Both tests passed. |
| The Debian package, the tarball and the wheel, outside the checkout | The commands of the README and the examples work. The systemd unit and the container were not started. |

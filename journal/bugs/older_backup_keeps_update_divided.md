# A backup of 0.3.0 leaves an interrupted update divided (open)

**Found by** the model-run fix of [a related bug](stale_pending_switch_empties_backup_table.md), from reading.

**How it shows.** An update is killed between its switches, and a run of 0.3.0 with `--prefix` follows. After the recovery, a moved part is in no namespace.

**Cause.** That release knows no stored switches. It drops the staged parts that they need, so they can no longer commit.

**Untried.** A claim that 0.3.0 refuses would keep it out of such a backup. The upgrade steps use that release until all nodes have 0.4.

**Test.** `tests/reproductions/older_backup_keeps_update_divided.py`, which is expected to fail.

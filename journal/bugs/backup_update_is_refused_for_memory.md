# A small leader on the backup refused an ordinary update, and left it divided

**Found by** the model-run tester `operator_commands`. It is a regression of the memory limits for clones and removals, which no release has.

**How it showed.** A node with `--memory-limit 256MiB` ran on the backup. An update cloned 9,000 parts with 3 KB of attributes, or removed 1,000 scattered ones. Each run failed.
If another transaction of the update had committed, a moved part was in no table, and `deed recover` failed too.

**Cause.** Only [a refused snapshot](backup_refusal_of_snapshot_divides_update.md) had another way to commit.

**Fix (S103).** A refused switch is stored and enabled if it was not yet. One transaction then replaces its record by one for each namespace (`DividePendingSwitch`). If that of a single namespace is refused,
its result is built in the assembly, and the next record swaps it in. No table changes before its record does, so a killed run leaves nothing half applied. The steps that fill an assembly are halved until they fit.

**Rejected.** Smaller transactions for every backup. At 256 MiB, about 600 names can exceed the limit, so most updates of large tables would copy all their manifests.

**Cost.** Only in the case that failed: the table is replaced as a whole, and gets further views for the undo period.

**Tests.** The script, and `test_clones_exceed_the_memory_of_their_leader`. In five manual trials, a recovery completed a run that was killed while its refused switch was pending.
The simulator does not reach this code. With `limits_source_manifests` and limits of 5 to 60 KB, its backups also failed at other transactions, probably because a single catalog block exceeded the limit.

# A split table in the backup made an update uncommittable

**Found by** the model-run tester backups.

**How it showed.** The backup's nodes had split a table whose delimiter then changed in the source. Its switch was refused with `delimiter_in_use` after the update's other transactions had committed. Later runs and `deed recover` failed.

**Cause.** The switch ignored the destination's shards, and only a server could join them.

**Fix.** After that refusal, a run or a recovery sets `max_shards` to 1, and repeats the transaction until the join has ended. A transient node now joins a table whose properties limit its shards.
A switch that changes a delimiter is always stored first, so that a recovery replaces the temporary limit.

**Rejected option.** Keeping the backup's tables unsplit would not help a backup that is split already.

**Test.** `test_split_table_gets_another_delimiter`, with and without nodes on the backup.

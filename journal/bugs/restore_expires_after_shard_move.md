# Restores of a split table were `expired` after one of its shards had moved

**Found by** a model-run measurement of S91 on 2027-01-08: 52 to 100% of the restores with `--before` failed while shards moved. Version 0.3.0 served them.

**Cause.** A restore needed the leaders that had stamped the changes, to compare their clocks.

**Fix.** The [stored comparisons](slewed_clock_reorders_restore.md) outlast the leaders. The last changes of a leader that has left are verified by its last comparison, if that is at most 5 s old,
another leader's clock has passed both comparisons, and no step is noted. A leader stores a step with its next change for this.

**Cost.** The times within 4 s of such changes are still refused if the shard had two new leaders between two comparisons, if all leaders changed at once, or if the former leader had joined no comparison.

**Tests.** `SplitRestoreTest.KeepsItsStatesAfterAllLeadersHaveChanged` and `ShardMoveRestoreTest`.

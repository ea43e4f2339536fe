# fsck miscounted the stored parts of a table that was being split

**Found by** simulator seed 1079, before any release had runs.

**Cause.** fsck loads each shard at its own instant, and undoes its records back to the cut. A split by reference moves parts without a record, so
a part could be in two of those states, or in none. A rebuild of the index would then have dropped the references of live parts.

**Fix.** S125. Undoing the move itself would need runs that may be deleted by then.

**Test.** `SplitRunsTest` crashes all nodes after each write of a split.

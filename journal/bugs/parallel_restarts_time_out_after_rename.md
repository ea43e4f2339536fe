# Concurrent undos into the new name of their table timed out

**Found by** a model-run tester of the fixes of imports and restarts. It was a regression of 8e417062.

**How it showed.** Of 64 undos with `restart` of the partitions of a renamed table, 25 got 503.

**Cause.** Two states counted as those of two tables if a transfer followed either.

**Fix.** They are of one table if a former name of the target covers both (S151, S153).

**Tests.** The script.

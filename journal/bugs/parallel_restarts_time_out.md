# Concurrent restarts of the partitions of one table timed out

**Found by** a model-run tester of the fixes of restarts. It was a regression of d02f641e and 8e417062.

**How it showed.** 64 restores with `restart` of one partition each committed one at a time, and a third got 503 after 32 s.

**Cause.** Each first transaction required all unstarted restarts, also those of the same table, and was refused after any other copy.

**Fix (S151).** It requires only the restarts that may be of another table, and excludes other copies only in an empty target. All 64 now take about 5 s.

**Tests.** The script.

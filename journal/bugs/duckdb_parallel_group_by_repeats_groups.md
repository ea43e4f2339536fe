# The parallel GROUP BY of DuckDB 1.4.3 returns groups twice

**Open, and a defect of DuckDB. Found by** the model-run work on [duckdb_group_by_added_column_repeats_groups](duckdb_group_by_added_column_repeats_groups.md). The script of this name is an expected failure.

**How it shows.** A process that has not loaded the extension groups its own table by `split_part(text, 'v', 2)`, with a filter that leaves one row of a chunk. With four threads, it returned up to 150 groups instead of 50. With one thread, it is right.

**Cause.** After a chunk with constant hashes, `ComputePartitionIndicesFunctor` leaves its result vector marked as constant, so the new groups of the next chunk go to one partition.

**On a pool.** The same query is right, because the scan joins a chunk of one row with the next. Four other queries with filters or `unnest` were right too. The extension cannot change the chunks that DuckDB's own operators produce, so the defect may still show there.

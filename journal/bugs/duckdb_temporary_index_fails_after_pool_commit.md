# A DuckDB COMMIT failed in the index of a temporary table after the pool had committed

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** The error was "Failed to commit", and the pool had the rows. The triggers were a key above DuckDB's limit, an index expression that fails, and `memory_limit`.
- **Cause:** DuckDB fills a non-unique index only in its commit, and [the check before the pool's commit](duckdb_failed_temporary_commit_keeps_pool_rows.md) predicts only two other errors.
- **Fix:** Any error that follows the pool's commit in its statement becomes `deed_committed`, which states the outcome of both databases.
- **Why the two commits are not atomic:** DuckDB has no prepared transactions, and a lack of memory cannot be predicted. Filling the indexes early [corrupted strings](duckdb_conflict_corrupts_temporary_strings.md) after a conflict. The opposite order [lost rows](duckdb_conflict_commits_temporary_table.md).
- **Test:** `test_error_of_temporary_tables_states_the_commit_of_the_pool`. The script now accepts `deed_committed` if the pool has the rows.

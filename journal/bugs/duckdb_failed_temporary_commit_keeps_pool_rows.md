# A DuckDB COMMIT failed for a temporary table after the pool had committed

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** A transaction copied a temporary table into the pool, deleted its rows and altered it. The `COMMIT` failed, and the pool had the rows, so a repetition stored them twice.
- **Cause:** [The pool commits first](duckdb_conflict_commits_temporary_table.md), on the assumption that the temporary tables cannot fail. DuckDB detects two errors only in their commit: a table that was altered after a change of its rows, and inserted rows that violate a later index.
- **Fix:** Before the pool's commit, the extension runs the step of DuckDB's commit that inserts the rows, which can be rolled back, and checks the changed tables. DuckDB has no accessor for those, so an explicit template instantiation reads that private member.
- **Rejected:** Refusing every transaction with both an `ALTER TABLE` and a change of rows, which would include the valid `ALTER` before an `UPDATE`.
- **Cost:** An `UPDATE` of a temporary table that changes no value, followed by an `ALTER TABLE`, is refused too, although DuckDB accepts it.
- **Check:** In 1,900 random transactions with 31 kinds of statements on temporary tables, 40% of them with a conflict, the outcome and the tables equalled those of DuckDB alone, except for that cost.
- **Tests:** `test_failed_commit_of_temporary_tables_keeps_the_pool` and `test_conflict_rolls_back_the_rows_and_indexes_of_temporary_tables`.

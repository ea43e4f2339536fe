# A DuckDB COMMIT failed for a temporary table after the pool had committed

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** A transaction copied a temporary table into the pool, deleted its rows and altered it. The `COMMIT` failed, and the pool had the rows, so a repetition stored them twice.
- **Cause:** [The pool commits first](duckdb_conflict_commits_temporary_table.md), on the assumption that the temporary tables cannot fail. DuckDB detects two errors only in their commit: a table that was altered after a change of its rows, and inserted rows that violate a later index.
- **Fix:** Before the pool's commit, the extension refuses a changed table that has been altered, and a unique index that follows an insert. DuckDB has no accessor for the changed tables, so an explicit template instantiation reads that private member.
- **Failed attempt:** Running the first step of DuckDB's commit early found exactly the duplicate keys, but [corrupted strings](duckdb_conflict_corrupts_temporary_strings.md).
- **Rejected:** Refusing every transaction with both an `ALTER TABLE` and a change of rows, which would include the valid `ALTER` before an `UPDATE`.
- **Cost:** Two transactions that DuckDB accepts are refused if they also write a pool: one that adds a unique index or a primary key after an insert without duplicates, and one that alters a table after an `UPDATE` that changes no value.
- **Limit:** [Other errors](duckdb_temporary_index_fails_after_pool_commit.md) of the temporary tables still follow the pool's commit, and state it.
- **Check:** In 1,600 random transactions with 31 kinds of statements on temporary tables, 40% of them with a conflict, the outcome and the tables equalled those of DuckDB alone, except for that cost. So they did in 448 with strings and nested types.
- **Tests:** `test_failed_commit_of_temporary_tables_keeps_the_pool` and `test_conflict_rolls_back_the_rows_and_indexes_of_temporary_tables`.

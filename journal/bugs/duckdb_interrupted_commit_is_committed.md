# An interrupted COMMIT failed although it had committed

- **Found by:** the model-run tester sql.
- **Symptom:** The client repeated the transaction, and its rows were duplicated.
- **Cause:** DuckDB runs COMMIT in a pipeline, which checks for an interrupt afterwards.
- **Fix:** An optimizer rule replaces the operator with one that leaves the commit to the end of the statement, as in autocommit mode. The case [without the optimizer](duckdb_commit_without_optimizer_is_interrupted.md) has its own fix.
- **Test:** `test_interrupted_commit_reports_its_outcome` in `tests/engines/duckdb_extension/test_duckdb_commits.py`.

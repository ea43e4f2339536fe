# A DuckDB transaction read rows from before its start

**Found by** the model-run tester `client_interfaces`.

**Symptom.** After a failed commit and a prepared query, the next `START TRANSACTION` missed an acknowledged insert.

**Cause.** A regression of [the fix for ADBC](duckdb_adbc_commits_statements_after_conflict.md). The new transaction took over the reopened one, whose instant the preparation had fixed.

**Fix.** The reopened transaction is rolled back first.

**Tests.** The script of this name runs in CI.

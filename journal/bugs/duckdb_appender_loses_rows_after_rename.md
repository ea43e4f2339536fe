# COMMIT succeeded without the rows of an appender whose table was renamed

- **Found by:** the model-run tester `copy_duckdb_fixes`.
- **Symptom:** A transaction appended a row, renamed the table and destroyed the appender. Every call succeeded, and the table was empty. `USE memory` had the same effect.
- **Cause:** A flush counted only once it had found its table. An error of the catalog aborts no transaction, and the appender's destructor hides it.
- **Fix:** Each failed flush aborts a transaction that has used a pool.
- **Test:** `test_commit_fails_if_an_appender_does_not_find_its_table`.

# A second ADBC commit denied an unresolved one

- **Found by:** a model-run reading of the code. It was reproduced with the test below.
- **Symptom:** After `deed_unresolved`, a repeated `AdbcConnectionCommit` failed with "Nothing was committed", although the first might still commit.
- **Cause:** That message described [the aborted transaction](duckdb_adbc_commits_statements_after_conflict.md) that replaces the failed one.
- **Fix:** That transaction keeps an error with `deed_unresolved` or `deed_committed`, and each further commit repeats it until a rollback.
- **Test:** `test_repeated_adbc_commit_stays_unresolved`.

# `.import` of DuckDB's shell succeeded although its commit had failed

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** Beside an `ALTER TABLE` or a store outage, `duckdb -bail` printed nothing and exited with 0, and none of 100 rows was stored.
- **Cause:** In autocommit mode, the command runs `BEGIN` and `COMMIT` itself, and discards the result of the `COMMIT`.
- **Fix:** The shell prepares its `INSERT` before that `BEGIN`, and reports an error of that step. It prepares no other write, so the extension refuses a write that the shell prepares in autocommit mode. After the user's own `BEGIN`, the command commits nothing.
- **Cost:** `.import` needs `BEGIN` and `COMMIT`.
- **Test:** `test_import_of_the_shell_needs_a_transaction`.

# The setting binary_as_string changed stored BLOBs

- **Found by:** the model-run tester duckdb.
- **Symptom:** A DELETE of another row stored unescaped bytes.
- **Cause:** The Parquet scan took the option from the session.
- **Fix:** The scan sets it, and `variant_legacy_encoding`, to false.
- **Test:** `test_statements_keep_the_rows[binary_as_string]` in `tests/engines/duckdb_extension/test_duckdb_values.py`.

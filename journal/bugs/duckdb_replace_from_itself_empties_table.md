# CREATE OR REPLACE from the same table emptied it

- **Found by:** the model-run tester duckdb.
- **Symptom:** Without the optimizer, the statement committed 0 rows.
- **Cause:** The table was replaced before the scan had listed its parts.
- **Fix:** The statement replaces the table after it has read its whole input.
- **Test:** `test_statements_keep_the_rows[replacement_without_optimizer]` in `tests/engines/duckdb_extension/test_duckdb_values.py`.

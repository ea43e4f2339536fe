# A DOUBLE literal in a DEFAULT became a DECIMAL

- **Found by:** the model-run tester reports.
- **Symptom:** `DEFAULT 1e-1 * 3` gave 0.3 instead of 0.30000000000000004.
- **Cause:** The default is stored as text, in which DuckDB prints a DOUBLE like a DECIMAL.
- **Fix:** Such a constant gets a cast, and a default whose text parses to another expression is refused. Defaults that are already stored keep their text.
- **Test:** `test_defaults_keep_their_types` in `tests/engines/duckdb_extension/test_duckdb_values.py`.

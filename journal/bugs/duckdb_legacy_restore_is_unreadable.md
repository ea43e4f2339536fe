# A DuckDB table into which 0.5.0 had restored a dropped one was unreadable after the upgrade

- **Found by:** the model-run tester test-duckdb, without a script.
- **Symptom:** Reads failed with `deed_precondition_failed`, although both tables had the same columns.
- **Cause:** `CheckIdentity` refused each identity part of another table that had no digest, and 0.5.0 wrote none.
- **Fix:** Such a part passed, which [gave wrong values](duckdb_mixed_legacy_tables_swap_columns.md). The refusal now names a command that makes the table readable. A scan then compares the names and types in the Parquet file of each part that has no table id.
- **Test:** `tests/engines/duckdb_extension/test_duckdb_legacy_restore.py`.

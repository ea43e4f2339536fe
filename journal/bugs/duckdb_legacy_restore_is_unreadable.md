# A DuckDB table into which 0.5.0 had restored a dropped one was unreadable after the upgrade

- **Found by:** the model-run tester test-duckdb, without a script.
- **Symptom:** Reads failed with `deed_precondition_failed`, although both tables had the same columns.
- **Cause:** `CheckIdentity` refused each identity part of another table that had no digest, and 0.5.0 wrote none.
- **Fix:** In a table that 0.5.0 has created, such a part passes. A scan then compares the names and types in the Parquet file of each part that has no table id.
- **Cost:** These parts are not skipped by their bounds until they are merged. A file does not show the renames, initial values and types stored as text of its table, so such differences remain undetected, as in 0.5.0.
- **Test:** `tests/engines/duckdb_extension/test_duckdb_legacy_restore.py`.

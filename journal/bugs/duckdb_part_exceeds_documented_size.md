# A part with wide rows was far larger than documented

- **Found by:** the model-run tester duckdb.
- **Symptom:** 360 MiB instead of about 128.
- **Cause:** Row groups had a limit only in rows.
- **Fix:** A row group also ends at 32 MiB.
- **Test:** `test_wide_rows_fill_several_parts` in `tests/engines/duckdb_extension/test_duckdb_limits.py`.

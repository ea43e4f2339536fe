# IMPORT DATABASE rejected a pool's own export

- **Found by:** a model-run test of the DuckDB extension.
- **Symptom:** `Schema with name "main" already exists`.
- **Cause:** The schema was not marked as internal, so the export had a `CREATE SCHEMA` for it.
- **Fix:** It is internal, like that of DuckDB's own databases.
- **Test:** `test_export_can_be_imported` in `tests/engines/duckdb_extension/test_duckdb_limits.py`.

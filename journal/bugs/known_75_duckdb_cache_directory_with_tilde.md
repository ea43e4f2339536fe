# CACHE_DIRECTORY created a directory named ~

- **Found by:** a model-run check of the features.
- **Symptom:** The cache was in `./~/cache`.
- **Cause:** The path was not expanded.
- **Fix:** DuckDB expands it like its own paths.
- **Test:** `test_cache_directory_may_start_with_a_tilde` in `tests/engines/duckdb_extension/test_duckdb_limits.py`.

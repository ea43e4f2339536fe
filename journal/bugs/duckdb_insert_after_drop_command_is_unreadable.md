# After deed drop, a DuckDB table accepted unreadable rows

- **Found by:** the model-run tester sql.
- **Symptom:** Inserts committed, and every read failed with `deed_conflict`.
- **Cause:** The drop removes the identity part, which only reads checked.
- **Fix:** Writes require that part too, and the error names the cause.
- **Cost:** All commits of a table use the shard of that part, so a split gains little.
- **Test:** `test_table_without_its_identity_part_names_the_cause` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.

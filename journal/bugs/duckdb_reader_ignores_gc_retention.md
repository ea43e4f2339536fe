# GC_RETENTION had no effect with READ_ONLY or TRANSIENT

- **Found by:** the model-run tester sql.
- **Symptom:** A transaction expired long before that time.
- **Cause:** The pool uses only the values of its servers.
- **Fix:** ATTACH refuses the option in these modes, and the manual says where to set it.
- **Test:** `test_retention_is_refused_where_it_has_no_effect` in `tests/engines/duckdb_extension/test_duckdb_limits.py`.

# An INSERT changed edge values

- **Found by:** the model-run tester duckdb.
- **Symptom:** 0.0 became -0.0, a TIMETZ offset changed, and a large INTERVAL made its part unreadable.
- **Cause:** The Parquet dictionary joins equal numbers, and the text of the two other values does not convert back.
- **Fix:** `CheckStoredValues` visits the values at every depth. It refuses one that does not convert back, and text that is not UTF-8. From the first NaN or negative zero on, a writer uses no dictionaries.
- **Cost:** Parts with a NaN or a negative zero are larger.
- **Test:** `test_inexact_value_is_refused` in `tests/engines/duckdb_extension/test_duckdb_values.py`. `test_statements_keep_the_rows[signs_of_zero_and_nan]`.

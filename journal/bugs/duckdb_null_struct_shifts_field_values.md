# The fields of a NULL struct were stored as those of later rows

**Found by** the model-run tester `client_interfaces`.

**Symptom.** `list_select([{price: 10 * (id + 1)}], [1, 2])` stored the prices 10, 10 and 20 instead of 10, 20 and 30. With a list as the field, DuckDB invalidated its database.

**Cause.** Some functions and Arrow arrays mark only the struct as NULL. DuckDB's Parquet writer then writes a value for each valid entry of a field, but levels only for the reachable ones.

**Fix.** The check of the stored values marks every unreachable value as NULL, in vectors of its own. Rows that an earlier version has stored wrongly cannot be recognized.

**Tests.** The case `valid_fields_of_null_struct` of `test_statements_keep_the_rows`.

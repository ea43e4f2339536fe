# A refused `.import` of DuckDB's shell left its new table

- **Found by:** the model-run tester `final_clients`. It was a regression of [that refusal](duckdb_shell_import_hides_failed_commit.md), and in no release.
- **Symptom:** The repetition within `BEGIN` and `COMMIT` stored the file's header as a row.
- **Cause:** The shell creates the table in its own statement, before the `INSERT` that was refused. For an existing table, it takes the first line for a row.
- **Fix:** That `CREATE TABLE` is refused too. It is recognized by its layout, and by the `SELECT * FROM` of the same table that precedes it.
- **Test:** `test_refused_import_of_the_shell_creates_no_table`.

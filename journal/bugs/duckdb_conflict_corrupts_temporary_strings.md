# After a conflict, the next string of a temporary table was corrupt

- **Found by:** the model-run tester `final_clients`. It was a regression of [the check of temporary tables](duckdb_failed_temporary_commit_keeps_pool_rows.md), and in no release.
- **Symptom:** A transaction inserted strings into a temporary table, and got `deed_conflict`. Its repetition stored `bobdavecarolbob` instead of `bob`.
- **Cause:** That check ran the first step of DuckDB's commit early. The rollback of that step in DuckDB 1.4.3 leaves the reverted strings in their segment, and the next string includes them. The random test of the check had only integer columns.
- **Fix:** The check changes nothing. It refuses a unique index that the inserted rows have not been compared with.
- **Test:** `test_repetition_after_a_conflict_keeps_the_strings_of_temporary_tables`.

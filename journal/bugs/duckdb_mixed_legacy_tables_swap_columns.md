# Two DuckDB tables of 0.5.0 that an undo had mixed were read as one

- **Found by:** the model-run work on [duckdb_legacy_restore_is_unreadable](duckdb_legacy_restore_is_unreadable.md). Tables that the extension of 0.5.0 wrote showed the same result.
- **Symptom:** The dropped table had exchanged the names of two columns. After the undo into a new table, their values were exchanged.
- **Cause:** In 0.5.0, a rename or an added column changes only the properties, which the undo does not bring back. So the histories with and without them leave the same files, attributes and properties, but need different answers. No reader can be right for both.
- **Fix:** The mix is refused, since it has the identity parts of both tables. The error names the `deed rm` of the other identity part, with which the operator states that the columns were equal. An earlier refusal lacked that command, and was undone because it left the tables with equal definitions unreadable.
- **Rejected:** A restore of 0.6 could compare both definitions, but that would not help the tables that 0.5.0 has mixed.
- **Cost:** Such a table needs one command after the upgrade. The DuckDB manual of 0.5.0 described no restore.
- **Limit:** Data parts of 0.5.0 that arrive without their identity part, as with `--prefix data/`, equal the table's own. Only the names and types in their Parquet files can be compared.
- **Test:** `test_table_that_was_altered_before_its_drop_is_refused`. `test_equal_columns_are_read_and_merged` now runs the command first.

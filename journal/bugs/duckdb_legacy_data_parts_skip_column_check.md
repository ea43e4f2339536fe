# The data parts of another table of 0.5.0 were read with NULL in their columns

- **Found by:** a model-run review, and confirmed with tables that the extension of 0.5.0 wrote. It has no script.
- **Symptom:** After the undo of `DROP TABLE` with `--prefix data/`, a new table with other columns returned NULL in a `NOT NULL` column.
- **Cause:** Parts without a table id were compared with the definition only beside a second identity part.
- **Fix:** A table of 0.6 refuses each such part. A scan of a table of 0.5.0 compares the columns of each one that it reads.
- **Check:** 35 tables that the extension of 0.5.0 wrote give the same rows as in that release. They have 33 types, each also nested, and added and renamed columns.
- **Tests:** `test_data_parts_without_their_identity_are_checked` and `test_added_column_whose_default_is_null_is_read`.

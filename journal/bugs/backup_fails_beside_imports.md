# A backup failed while imports created tables

**Found by** a model-run review of the backup's fixes, on commit 2a781f3.

The cause, the fix and its cost are in [the file of the related bug](backup_fails_while_tables_are_created.md).

**Test.** `test_backup_completes_while_imports_create_tables`. The reproduction is `tests/reproductions/backup_fails_beside_imports.py`.

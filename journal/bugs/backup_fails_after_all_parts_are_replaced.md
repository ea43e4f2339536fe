# Every backup failed once all parts of a large table were replaced

**Found by** the second model-run operator test, on commit 88ec309. Version 0.3.0 did not have it.

**How it showed.** A merge replaced all 10,000 parts of a table. Each later run exited with 1, since a part of `.deed-backup/HASH` did not exist.

**Cause.** If no part is kept, the next state is assembled in an empty namespace. The run still removed the old parts there.

**Fix.** It removes them only from a namespace that has them.

**Test.** `test_namespace_that_keeps_no_part_is_replaced` in `tests/e2e/test_backup.py`. The reproduction is `tests/reproductions/backup_fails_after_all_parts_are_replaced.py`.

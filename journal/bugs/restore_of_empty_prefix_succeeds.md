# A restore of a misspelled prefix succeeded, except in the command

**Cause.** Only the command checked the count of parts, after the restore had stored its record.

**Fix.** The restore itself fails with `not_found` before it stores a record, unless it has `allow_empty`. So the library, HTTP, Python and the command agree.

**Tests.** `RestoreTest.UndoOfADropThatRemovedNothingBindsNothing`, and `test_client_fails_if_its_prefix_selects_no_part` in `tests/e2e/test_restore_progress.py`.

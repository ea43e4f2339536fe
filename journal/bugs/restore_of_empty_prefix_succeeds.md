# A restore of a misspelled prefix succeeded

**First fix.** The restore itself failed with `not_found` unless it had `allow_empty`. That broke programs of 0.4.0, which restore each of a list of partitions, and the history checker of that version.

**Fix.** Only the command fails, after the restore, unless it has `--allow-empty`. A misspelling is a mistake of a person, and a program gets `part_count`. The field is gone from HTTP, Python and the library.

**Tests.** `test_command_fails_if_its_prefix_selects_no_part` and `test_client_succeeds_if_its_prefix_selects_no_part` in `tests/e2e/test_restore_progress.py`, and `restore_of_empty_prefix_is_not_found`.

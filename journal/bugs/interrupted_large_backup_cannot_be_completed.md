# An interrupted update of over 10,000 changes could never be completed

**Found by** the second model-run operator test, and by the model-written test of [another fix](backup_drops_foreign_part_in_large_update.md), on commit 88ec309.

**How it showed.** A run had stored its switches, and ended before the one that replaces a namespace. The manual's recovery then failed with
`field "prefix" must not be empty`, and left the backup with only a part of the update. A later run decodes the same transaction first.

**Cause.** The stored drop had `"prefix": ""`, which the decoder of transactions rejects. The only test of stored switches had no drop.

**Fix.** An empty optional field is stored as `null`. No release has stored such a transaction. The same test suspected another way to
store what the decoder rejects: long names whose escapes exceed its 16 MiB. So a switch is now also limited by the size of its JSON.

**Test.** `test_replacement_of_a_namespace_is_refused_by_a_foreign_part` in `tests/e2e/test_backup.py`, whose last step completes such a switch.
`test_interrupted_switch_is_completed` has the long names.
The reproduction is `tests/reproductions/interrupted_large_backup_cannot_be_completed.py`.

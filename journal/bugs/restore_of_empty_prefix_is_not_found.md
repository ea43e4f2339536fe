# A restore of a prefix without parts got 404

**How it showed.** `POST NS/restores` returned 404 if its prefix selected no part. Version 0.4.0 returns 200, and its programs restore each of a list of partitions.

**Cause.** The first fix of [restore_of_empty_prefix_succeeds.md](restore_of_empty_prefix_succeeds.md) put the check for a misspelled prefix into the restore itself.

**Fix.** Only `deed restore` has that check. A program gets `part_count` 0.

**Tests.** `test_client_succeeds_if_its_prefix_selects_no_part` in `tests/e2e/test_restore_progress.py`, and `tests/reproductions/restore_of_empty_prefix_is_not_found.py`.

# A backup followed an older copy of its source

**Found by** the model-run `review_d` test, as the case that [the check of the address](backup_accepts_disk_copy_of_its_pool.md) left.

**How it showed.** The pool was restored from a copy of its objects, under the same URL and endpoint. The next run exited with 0, and removed the
original's later part from the backup, which had its only copy.

**Cause.** Nothing tied the backup's state to the history of its source.

**Fix.** Each run binds a marker in the source after it has opened its views, and records the name in its claim before it switches. The next run
requires that marker, also with `--adopt`. This was once rejected because a copy made after the latest run has the marker too. But such a copy has
everything that the backup has, and once the backup follows it, the original lacks the new marker and is refused. So a backup follows one history.

Comparing revisions would need no write, but a shard keeps its lineage only for the retention period, and a diverged copy reaches the same indexes.

**Cost.** Two more commits per run, and a namespace `.deed-backup` in the source with about 100 parts without files per destination. Following a
source that was rolled back on purpose takes the removal of the claim, and `--adopt`. A backup that 0.3.0 has written last has no marker, so its first update is unchecked.

**Test.** `test_older_or_diverged_copy_at_the_same_address_is_refused` and `test_source_keeps_a_bounded_number_of_markers` in `tests/e2e/test_backup.py`.
The reproduction is `tests/reproductions/backup_follows_older_copy_at_same_address.py`.

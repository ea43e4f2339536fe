# An export hides which update a view of the backup can undo

**Found by** a model-run test of commit b7af7618, before any release.

**How it shows.** The manual identified an update by the `renewal_time_ms` of its view. Its next step, an export of that view, renews it. The oldest state then looked like the newest.

**Fix.** A view also has an `opening_time_ms`, which its first renewal stores. The script now sorts by that field. The export still extends the view's lease, since it must not end during the export.

The same test showed that the manual's `deed import --if-removed import` duplicates rows if it is repeated after a merge. The manual now uses `--restart`.

**Test.** `test_manual_undoes_a_drop_that_the_backup_has_followed` in `tests/e2e/test_backup.py`, and the script of this name.

# An import with `--restart` forgot the imports of other sources

**How it showed.** Imported parts were merged, and their table was dropped. The undo imported an export of the backup with `--restart`. A repetition of the
original import then brought back the sources of the merge, even with `--if-removed skip`.

**Cause.** `--restart` dropped all markers of the namespace.

**Fix.** It removes only the markers of the names that its source has. It lists the whole source for that, whatever its `--prefix` and `--share`, because the runs
for the other names may find the namespace no longer empty. Each removal requires the version that the marker had before the namespace was found empty.

**Rejected.** `--if-removed import` in the manual's undo is not safe to repeat while merges run. A source id in each marker would not survive a backup, which
copies only their names, and a source can move.

**Cost.** One more listing of the source, and the markers' names in memory. After a drop, a table with several sources needs `--if-removed import` for all but the first.

**Test.** `test_restart_forgets_only_the_names_of_its_source` in `tests/e2e/test_import.py`.

# An import duplicated rows after an abandoned restart and the undo of a backup's update

**Found by** the model-run tester `final_operator`.

**How it showed.** An import with `--restart` was abandoned, and the table was dropped again. The export of a backup, which had the merged parts, was imported with `--restart`. The first import with `--if-removed skip` then bound a part beside its merged form.

**Cause.** A restart retired the markers of other sources, but not the forgotten ones.

**Fix (S104).** It retires those too.

**Cost.** If two sources are restarted before either has bound a part, the first needs `--if-removed import-once`.

**Test.** `test_restart_of_another_source_retires_forgotten_markers`.

# An import after an unfinished restart of its table changed the order of the parts

**Found by** the model-run tester `copy_offset_fixes`. It was a regression of 41bf1eb5.

**How it showed.** An import completed a killed restore with `restart` of the same table, and gave only the remaining parts an offset, with exit code 0.

**Cause.** The import avoided the range of that restart. Only a stored decision told it that earlier parts had a lower offset, and a restore stores none.

**Fix (S151).** The parts of the export that the target has now count like those of a decision, so such a run fails instead. It ignores the restarts from the exported namespace, unless that was transferred or refilled.

**Limit.** A source counts as refilled after both a drop of all names and a copy. One that single removals have emptied before a snapshot counts as the same table.

**Tests.** The script.

# An import duplicated rows after a failed restart and an undo

**Found by** the model-run tester `first_fixes`. It was a regression of [the table markers](import_after_snapshot_brings_back_merged_parts.md).

**How it showed.** After a drop, an import with `--restart` failed before its first part, and the drop was undone. A repeated import then bound the merged parts.

**Cause.** The restart forgot the markers of the parts, and the undo left the table marker valid.

**Fix.** Each restore outdates the table marker, also an undo.

**Rejected.** Removing the table marker in the restart: the restart writes it again with its first part, and its shares would race.

**Cost.** After any undo, the next import of a new name needs `--first-import`.

**Test.** `test_undo_after_a_restart_ends_the_record`.

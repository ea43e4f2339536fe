# An import duplicated rows after a repair had discarded its markers

**Found by** the model-run tester `first_fixes`.

**How it showed.** Segments of `~deed-import` were lost and discarded. A repeated import exited with 0, and bound merged parts.

**Cause.** The table marker had survived, and its name covered only the history of the table.

**Fix.** It also covers the restore history of the markers' namespace, which a discard extends. A backup trusts a copied table marker only while its source is a backup, for which there is no test.

**Cost.** One more read for each imported table in a backup's run.

**Test.** `test_history_of_the_marker_namespace_ends_the_record`. Only the script runs a repair.

# A backup had a table from before its drop, and its import markers from after a restart

**Found by** the model-run tester `operator_commands`.

**How it showed.** A run opened the view of a table. The table was dropped, and `import --restart` removed its markers before the run opened their view. In the recovered pool, a repeated import bound two parts beside their merged form.

**Cause.** The removal of the markers depends on the drop, but each was a transaction of one namespace, so S85 did not order the two views. The table marker of an empty table had the same defect.

**Fix (S104).** Both transactions also lock a name in the table, which changes its token. The run then opens the table's view again.

**Rejected.** Opening the views of the markers first. A run may open them again in any later round.

**Cost.** These transactions wait for the window of a backup, and take two phases if the table has another leader. A first import has one of them, and a restart one for each 1,000 markers.

**Test.** The script, which CI runs.

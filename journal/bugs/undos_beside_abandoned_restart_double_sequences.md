# Undos beside an abandoned restart doubled the sequences of their table

**Found by** a model-run tester of the fixes of restarts. It was a regression of d02f641e.

**How it showed.** Each undo with `restart` added an offset above the table's index, and reserved its own position above that. The 30th failed with 400.

**Cause and fix.** Those of [abandoned_restart_reorders_later_undo](abandoned_restart_reorders_later_undo.md).

**Tests.** The script, and the unit test of that bug.

# The undo of a drop at the start of a restart repeated its sequences

**Found by** a model-run tester of the fixes of imports and restarts.

**How it showed.** A partition was dropped between the start of a restart from another table and its comparison. Its undo bound sequences that the restart bound later.

**Cause.** The undo assumed that the restart had compared each state after its start.

**Fix.** A restart stores a version index from after its comparison, and only later states ignore its range (S151).

**Cost.** One more read in each comparison, and the field `comparison_index` in the run.

**Tests.** The script.

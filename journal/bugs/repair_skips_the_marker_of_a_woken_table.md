# A repair listed the marker of a woken table, but did not write it

**Found by** damage seed 7001823, in a model-run search.

**Symptom.** A node woke an unloaded table, named a checkpoint, and stopped before it had pruned the binding. The marker was rolled back.
Every `deed repair` listed "rebuild the marker from the binding" and left the problem, until a node led the table again. No data was lost.

**Cause.** `RestoreBindingMarker` writes nothing while the binding starts with an unloaded term, because the marker may have the only copy of the state (S36).

**Fix.** fsck reports this problem only after it has loaded the table, so a checkpoint has the state. The repair gives a missing, corrupt or older
marker the term that precedes the unloaded one. It does not write a marker that has reached that term.

**Test.** `LostRecordsTest.RebuildsTheMarkerOfAWokenTableWhoseBindingIsNotPruned`.

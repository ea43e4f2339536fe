# A plain repair emptied an idle table

**Found by** the model-run `test_operator` test, on 0.3.0.

**Symptom.** With a damaged binding and a damaged marker, the repair listed no loss, and the collector deleted the table's blobs.

**Cause.** Only an intact binding counted as evidence that the marker had a state. fsck accepted a missing binding of a namespace
that `unloaded/` lists.

**Fix.** fsck checks the binding against that entry. The entry, a last term in a retired log, and a corrupt marker without any
stored term each make the repair list the state as lost.

**Cost.** After the same two damages, an empty namespace may be listed too.

**Test.** `LostBindingAndMarkerOfAnUnloadedTableAreALoss` in `tests/repair/lost_records_test.cc`.

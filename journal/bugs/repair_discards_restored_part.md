# A repair removed an intact part that was published during its run

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** An upload restored a lost blob during the check. The repair removed the new part and the old one, although both were
readable.

**Cause.** fsck found the object missing, loaded the namespaces later, and blamed every part that then used it. Nothing read it
again.

**Fix.** fsck reads the object again after it has loaded a namespace. The discard loads each shard once more, reads what it has in
the damaged objects, and removes only the versions whose read fails (S74).

**Cost.** The intact spans of damaged objects are read once or twice more.

**Test.** `KeepsAPartWhoseUploadHasRestoredTheBlobDuringTheCheck` and `KeepsAPartWhoseBlobIsRestoredAfterTheCheck` in
`tests/repair/lost_data_test.cc`.

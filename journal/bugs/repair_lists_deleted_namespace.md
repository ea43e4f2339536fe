# After a dividing repair, the listing has a deleted namespace

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** The share of `.deed-deleted` in a deletion was lost. After the repair, listings showed a namespace that refused every publish.

**Cause.** The repair checked only the namespaces that had a marker.

**Fix.** It also deletes again each listed namespace that is deleted and has no parts. That transaction first creates the properties, so it is refused if a caller has created the namespace meanwhile.

**Cost.** A repair with `--divide-transactions` reads the properties of every namespace.

**Test.** `DeletedNamespaceGetsItsLostMarker` in `tests/repair/lost_share_test.cc`.

# The undo of a deletion puts the parts of a table without properties under a newer schema

**Found by** the model-run tester review; the tester tables had the same lead.

**How it showed.** The old parts were in the new table, under its schema.

**Cause.** The attributes were compared only if both sides had properties.

**Fix.** A state without properties counts as one without attributes.

**Cost.** Such a restore into a table with attributes needs `keep_existing`.

**Test.** `AStateWithoutPropertiesGetsNoNewerSchema`.

# A repeated export exits with 0 and keeps the old properties

**Found by** the model-run tester backups.

**How it showed.** The second export exited with 0, and its directory had the previous schema.

**Cause.** The check of a finished export compared only the parts.

**Fix.** It compares the properties too.

**Test.** `test_export_with_earlier_properties_is_no_success`.

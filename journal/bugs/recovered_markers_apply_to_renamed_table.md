# In a recovered pool, a renamed table took the markers of its new name

**Found by** the model-run tester `operator_tools`.

**How it showed.** A table was renamed to the name of an imported and dropped one. A repeated import then bound merged parts.

**Cause.** A backup omits empty namespaces, and a rename into an unwritten one can leave the base index 0, which stood for no transfer.

**Fix.** The name of the table marker also covers the table's former names, which each transfer changes.

**Test.** `test_markers_of_an_empty_table_stay_its_own_in_backups`.

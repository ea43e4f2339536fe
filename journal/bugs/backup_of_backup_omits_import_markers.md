# The backup of a backup omitted import markers

**Found by** the model-run tester `operator_tools`.

**How it showed.** After an update had replaced a table by an exchange, a second backup had none of its markers. It also lacked those of each empty table.

**Cause.** The exchange looked like a transfer in the source, since only a full recovery wrote table markers. And a run selected markers by the namespaces that it listed, whereas a backup omits empty ones.

**Fix.** The [copied table marker](recovery_of_older_backup_trusts_exchanged_markers.md) is independent of the pool's indexes, and is copied on. A run without a prefix selects all markers.

**Test.** `test_backup_of_a_backup_keeps_the_record` and `test_markers_of_an_empty_table_stay_its_own_in_backups`.

# The rename of a large table stayed unresolved

**How it showed.** With 300,000 parts, a rename stayed `unresolved` in 3 of 6 runs on a loaded machine, and blocked the table's writes meanwhile.

**Cause.** A rename was a snapshot and a deletion in one transaction, which logged each manifest several times.

**Fix** (e8bdfbff). `rename_namespace` passes the catalog runs by reference, as a split does (S152). In one run, 600,000 parts took 759 ms.
[namespace-transfers.md](../namespace-transfers.md) has the rejected options.

**Tests.** `TransferTest.ARenameLogsNoStoredPartAndKeepsAllFieldsButTheVersions`, and `tests/reproductions/rename_of_large_table_times_out.py`.

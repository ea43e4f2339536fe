# An ADBC transaction from before the load of the extension fell back to autocommit

**Found by** the model-run tester `client_interfaces`.

**Symptom.** As in [the first bug](duckdb_adbc_commits_statements_after_conflict.md), if autocommit was disabled before `LOAD`.

**Cause.** The extension had not seen the text that began the transaction.

**Fix.** A transaction that is open at the load counts as one of the driver.

**Tests.** The script of this name runs in CI.

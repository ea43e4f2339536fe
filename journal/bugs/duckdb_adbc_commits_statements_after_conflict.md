# An ADBC connection committed each statement after a conflict

**Found by** the model-run tester `client_interfaces`.

**Symptom.** With autocommit disabled, three commits failed, and two of their inserts were stored.

**Cause.** DuckDB's driver sends `START TRANSACTION` only after a successful `COMMIT`, and a failed one leaves the connection in autocommit mode.

**Fix.** The extension opens a new transaction, which fails every statement until a rollback. It recognizes the driver only by that text, so a `BEGIN` or `START TRANSACTION` as the next statement still works. A valid new transaction would be wrong: another client with that text would take its next statements for committed.

**Tests.** `test_adbc_connection_stays_in_a_transaction_after_a_failed_commit` and `test_transaction_is_repeated_without_a_rollback`.

# DuckDB's COMMIT succeeded after an error before the first write

**Found by** the model-run tester `connectors`.

**Symptom.** The first INSERT of a transaction failed on a literal or in an outage. The COMMIT then reported success, and had committed nothing.

**Cause.** The extension failed such a COMMIT only for a transaction that had written a pool, and DuckDB marks a database as modified only once a statement is planned.

**Fix.** It fails for every aborted transaction that has used a pool.

**Tests.** `test_commit_fails_after_an_error_before_the_first_write`.

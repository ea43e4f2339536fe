# An ADBC commit reported the outcome of an earlier batch

**Found by** the model-run tester `appender_listing_fixes`. It came with [the repetition of an unresolved outcome](duckdb_adbc_second_commit_denies_unresolved_commit.md).

**How it showed.** After an unresolved commit without a rollback, the next ingest succeeded, and its commit returned the id of the previous batch. `deed_wait` said `committed`, but the new rows were absent.

**Cause.** The appender's destructor hides its failed flush, and the connection took the next commit for a repetition.

**Fix.** A flush clears the stored error, so that commit says that nothing was committed.

**Test.** The script, which runs in CI.

# The views of a reader made backups and the views of writers fail

**Found by** the model-run test `gateway`, on version 0.5.0.

**How it showed.** After a token with `read` had opened 10,000 views, a writer got 413, and `deed backup` failed.

**Cause.** All callers shared one limit for each namespace.

**Fix.** A view stores the principal of a token without `write`. Each such token has its own limit of 10,000 views on each leader, in all namespaces together, which also bounds its memory.
An erasure still needs `--end-views` for them, because it would otherwise fail a running query without a warning. The views of a revoked token end with their lease, after at most a day.

**Rejected without a build.** A permission for views, which would break every reader that uses them.

**Cost.** A reader had 10,000 views in each namespace before. Its opening now visits each of the leader's shards that have views.

**Test.** `ViewLimitsTest.ReaderExhaustsOnlyItsOwnLimit`, and `test_views_of_a_reader_count_only_toward_its_own_limit` in tests/e2e/test_credential_bounds.py.

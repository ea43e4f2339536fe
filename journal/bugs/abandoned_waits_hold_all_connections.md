# Abandoned waits made a node unreachable for an hour

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** A read-only token filled every connection slot with a wait for an unknown operation, and disconnected.

**Cause.** Only the handler of the feed watched its connection, its token and the drain.

**Fix.** The router ends any request whose client has left: a read after a second, and a mutation after the default timeout, since
some clients close their side and still read. A wait for an operation also ends with its token or a drain.

**Cost.** A client that half-closes its socket gets 503 for a read that has not started its response within a second.

**Test.** `test_abandoned_wait_for_an_operation_ends` in `tests/e2e/test_client_limits.py`. The reproduction is
`tests/reproductions/abandoned_waits_hold_all_connections.py`.

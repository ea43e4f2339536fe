# One operation id commits two operations with different homes (open)

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it shows.** A second operation with the same id and another home namespace commits, instead of giving 422. An abort in another namespace
answers `refused` for an operation that has committed.

**Cause.** Receipts are kept in the home namespace alone.

**What a fix needs.** Two concurrent operations with one id and disjoint namespaces have different leaders and logs. For only one to commit, both must
pass a place that the id alone selects, before either commits. So every operation with a caller's id needs a further, earlier write, in a pool-wide
index. That would about double the latency of a publish through Python, the command or the gateway. It has not been built.

**Test.** `tests/reproductions/operation_id_reused_in_other_namespace.py`, which is expected to fail.

**Open.**

# A client with a slow clock shortens the retention of its outcomes

**Found** in the fix of [a bug of the model-run tester `stores`](slow_node_clock_shortens_receipt_retention.md).

**How it shows.** A client whose clock is a minute behind creates an id. With a `receipt-retention` of 20 s, its retry gets `below_horizon` within seconds of the commit. That answer is `unresolved`, so nothing executes twice.

**Cause.** A receipt expires by the timestamp of its id, and a shard has one horizon for all ids.

**Possible fix, not built.** A shard could store the times at which it has logged old ids, and keep its horizon below each such id for `receipt-retention`. That delays the expiry of all its receipts by the clock's error, so it needs a bound,
and so does a commit time from a clock that was ahead. With a bound of `receipt-retention`, a shard keeps at most twice as many receipts, and a greater error, as in the script, still shortens the retention.

**Test.** `tests/reproductions/slow_client_clock_shortens_receipt_retention.py`, an expected failure.

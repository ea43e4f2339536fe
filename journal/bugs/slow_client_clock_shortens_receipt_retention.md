# A client with a slow clock shortened the retention of its outcomes

**Found** in the fix of [a bug of the model-run tester `stores`](slow_node_clock_shortens_receipt_retention.md).

**How it showed.** A client whose clock was a minute behind created an id. With a `receipt-retention` of 20 s, its retry got `below_horizon` within seconds of the commit. That answer is `unresolved`, so nothing executed twice.

**Cause.** A receipt expired by the timestamp of its id, and a shard has one horizon for all ids.

**Fix (S33).** The record of a receipt whose id is over 2 s old stores that id's timestamp and the current time in `Horizon.late_receipts`. The shard drops no receipt from that timestamp on until the stored time has expired too.
One entry covers a 16th of the retention. The horizon rises as before, so the same ids are executed as before. It also stops the further ids of a client that is a year behind, which therefore cannot keep the receipts for a year.

**Rejected.** Keeping the horizon below such ids would need a bound, and a new refusal above it. A longer retention for all ids would cover only small errors.

**Cost.** A shard with such ids keeps its receipts longer by the clock's error, up to about twice the retention. Its horizon has a new field, and can take a further record to expire. An error of up to 2 s still shortens the retention.

**Tests.** The script, `ReceiptTest.OutcomeOfAnOldIdIsKeptForTheRetentionAfterItsCommit` and two cases of `HorizonTest`.
`ReceiptTest.IdleNamespacesShareOnePackAndOneSegmentForEachStep` used one timestamp for several seconds of operations. It now takes a later one, and has the same limits.
The tests of `test_gateway_late_retries.py` took a risen horizon for dropped receipts, and five then got the first answer instead of 503. Their helper now waits for the expiry of a probe's own receipt, and a new test covers that first answer.

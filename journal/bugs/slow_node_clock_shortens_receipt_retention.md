# A node with a slow clock shortened the retention of its outcomes

**Found by** the model-run tester `stores`, on version 0.5.0.

**How it showed.** A node whose clock was a minute behind created an id. With a `receipt-retention` of 20 s, its retry got `below_horizon` after 1.4 s.

**Cause.** A receipt expires by the timestamp of its id, which came from the node's uncorrected clock.

**Fix.** A node takes that timestamp from the store's clock if its own is behind (`WallClocks::GetIdTimeMs`).

An id that a client creates needed [another fix](slow_client_clock_shortens_receipt_retention.md).

**Test.** `TtlTest.ASlowClockDoesNotAgeTheIdsOfItsNode`.

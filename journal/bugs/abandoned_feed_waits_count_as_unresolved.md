# A subscriber that disconnected counted as an unresolved operation

**Found by** the model-run second client test of 2027-01-08. The fixes of [overloaded_answers_are_not_counted](overloaded_answers_are_not_counted.md)
and [abandoned_waits_hold_all_connections](abandoned_waits_hold_all_connections.md) had caused it together.

**How it showed.** Each client that closed its connection during a feed wait added 1 to `deed_operations_total{outcome="unresolved"}`,
which fires a critical alert.

**Cause.** The API counted every `overloaded` answer, also to a read, and ends the read of a departed client with that code.

**Fix.** Only requests that may change something count, also while the node shuts down. Overloaded reads whose client is still
connected count in `deed_api_overloaded_reads_total`.

**Cost.** `DeedOperationsUnresolved` no longer fires for an overload that affects only reads.

**Test.** `ApiServerTest.AnOverloadedReadIsNoUnresolvedOperation`, and `tests/reproductions/abandoned_feed_waits_count_as_unresolved.py`.

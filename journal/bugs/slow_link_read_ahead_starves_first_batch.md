# On a slow link, read-ahead made a large file unreadable

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** At 4 MiB/s, Python's `read_file` of 80 MiB failed after 30 s, in which the link carried 120 MiB and the client received nothing.

**Cause.** A stream started 16 batches at once. They shared the link, so the first ended with the last, after the client's timeout of 10 s.

**Fix.** A stream starts with two batches, and then keeps at most as many in flight as the latency of the previous one allows within 2 s.
The node's own timeout for a batch [counts from its last progress](backup_never_progresses_on_slow_link.md).

**Cost.** A read of over 8 MiB takes one more round trip to the store. A client sees no byte before the first batch is verified, so its own timeout must still cover 8 MiB:
Python's default needs 0.8 MiB/s between the node and the store.

**Test.** `ReadStreamTest.ReadAheadDoesNotDelayBatchesOnASlowLink`. The reproduction is `tests/reproductions/slow_link_read_ahead_starves_first_batch.py`.

# Concurrent batch reads exceeded `memory-limit`

**Found by** the model-run tester `stress`.

**How it showed.** 500 clients that each read 1,000 small parts took a node with a limit of 256 MiB to about 1 GiB, and 99% of the requests got 503 at once.

**Cause.** A request reserved nothing until a resolve had returned, and then never waited. Each had up to 1,024 resolves of about 2 KB in flight.

**Fix.** A batch read waits for its decoded body before it reads that body, and for its resolves and locations before the first resolve. Both have their own class of the budget, because requests that wait while they hold the class of small reservations would fill it and deadlock.
A request with more extents than expected frees its results, and waits for the extrapolated size. In the script, all requests now succeed, with a peak of 90 MiB.

**Cost.** At 256 MiB, only a few requests of 1,000 parts resolve at once. A request whose metadata can never fit gets `too_large` instead of `overloaded`.

**Test.** `test_concurrent_batch_reads_wait_for_their_memory` in `tests/e2e/test_memory_limit.py`, and `tests/reproductions/concurrent_batch_reads_exceed_memory_limit.py`.

# Waits for a large outcome exceeded `buffer-limit` without bound

**Found by** the model-run second client test of 2027-01-08.

**How it showed.** 200 clients waited for an operation that had bound 10,000 names of 1,000 bytes, and did not read the response. The
node's resident memory grew by 1.8 GiB, where the script stops.

**Cause.** The response was counted, but waited for no reservation, and slow clients are disconnected only once a request waits. Aborts,
lists of views, `/v1/status`, `/v1/fleet` and `/metrics` had the same gap. The response to a transaction is within the reservation of its body.

**Fix.** `ApiRequest::FetchReserved` reserves the size of an outcome or a list of views. A result that does not fit is freed, and fetched
again after the wait. Reports must not wait during an overload, so those above 288 KiB have a memory class of their own, and fail if it is full.

**Cost.** While memory is short, such a request is executed twice, or gets `overloaded`.

**Test.** `ApiServerTest.LargeOutcomesAndListsOfViewsWaitForMemory`, and `tests/reproductions/outcome_waits_exhaust_memory.py`.
The limit on reports has no test.

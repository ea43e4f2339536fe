**Open.**

# A write that a proxy delays replaces a later one

**Found by** model-run reasoning about [abandoned tries](../abandoned-tries.md), as the case that their fence leaves.

**How it shows.** A proxy holds a PUT. Its client times out, and writes newer content directly. The proxy then forwards the first PUT on a connection that it keeps open, and the object has the older content.

**Cause.** The closed connection is the only evidence that a client has left, and the proxy hides it. [abandoned-tries.md](../abandoned-tries.md) has the fence that covers every delay after the gateway.

**No fix exists.** Compare two histories, for any delay d:

1. A client with a correct clock signs PUT x at the time t. It gives up, and PUT y is acknowledged. PUT x arrives at t + d.
2. PUT y is acknowledged. Then a client whose clock is d behind signs PUT x, which arrives at once.

Every node receives the same bytes at the same times, on open connections. In the second history, x must replace y. So a node can keep y in the first only by failing a correct overwrite in the second.
Even that does not close the gap. If the first client's clock is d ahead instead, its delayed request equals an undelayed one of a correct clock. The same holds with correct clocks if d is below the one second that `x-amz-date` resolves,
and for a presigned URL. A node that failed those would fail every overwrite.

The timed-out write has no answer, so the history is linearizable with x last, as on S3. A client that needs the order sends `If-Match`, which the control of the script shows.

| Partial measure, not built | Why it was rejected |
|---|---|
| Refuse a write that was signed before the commit of the current version | A client that is a minute behind could not overwrite its own object for a minute, nor ever an object that changes more often. S3 permits 15 minutes. |
| Store the signing time with the object, and compare only those of one access key | The machines of a database share a key, so the slower one starves. A later DELETE leaves nothing to compare with. |

**Test.** `tests/reproductions/gateway_write_behind_proxy_replaces_later_write.py`, an expected failure.

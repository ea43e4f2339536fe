# A forked call executed again when the receipt of another call expired

**Found by** the model-run test of clients. A model-run review of the first fix found the cases below.

**Symptom.** A delayed or repeated try of pyarrow replaced a later write.

**Cause.** The gateway consulted the evidence of a later call only while the shared id had the receipt of the first call.

**First attempt.** A later call bound a reuse marker with its commit, and every try read that marker. A call still executed twice in these cases:

- A try read no marker and stalled. Another try bound it, and the receipt expired.
- A try found the receipt and stalled. The receipt expired, and another try executed under the shared id.
- The first call had got 404. The second one executed in the next generation, and bound no marker.
- A retry came after the marker's lifetime of one hour. This case comes from reading, and was not reproduced.

A retry that got 503 also left a receipt that gave identical calls 503 for 30 minutes.

**Fix.** Only the first request with an id is executed under it. Every other one first binds the reuse marker, and then aborts the shared id, which returns its receipt or creates one.
A try reads the receipt horizon before the marker, and passes it as `min_try_time_ms`. So its commit finds that receipt, or is below the horizon.
Later requests are ordered by a commit marker and a retry marker, which now last as long as receipts.

**Rejected.** A condition on the reuse marker closes only the first case, and makes every write a transaction across namespaces.

**Cost.** One more read for each write of these SDKs. With the emulator's `s3` model and three nodes, the median of 30 PUTs was 112 instead of 98 ms. Once receipts have expired, that read needs
all shards of the bucket, and all of its state after a takeover. A request whose id was used takes one more write. Such an id keeps up to three markers for `receipt-retention`.

**Tests.** `CollidingInvocationTest` pauses two gateways at 100 pairs of times, for each pair of try numbers. `test_a_call_executes_once_if_the_receipt_of_another_expires`,
`test_a_copy_executes_once_if_the_refusal_of_another_expires` and `GatewayTest.TheMarkersOfACollidingIdLastAsLongAsReceipts`.

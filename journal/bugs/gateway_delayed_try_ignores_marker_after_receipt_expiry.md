# A delayed first try ignored the retry's marker once an earlier receipt had expired

**Found by** the test of the backup and gateway fixes, a model-run test. It was a gap in [an earlier fix](gateway_delayed_try_executes_after_200.md).

**How it showed.** A forked job repeated a copy after `receipt-retention`. Its retry got 200, and its delayed first try replaced a later write.

**Cause.** The earlier job's live object answered the retry. The id had no receipt, so the first try executed under it, and never read the marker.

**Fix.** Such a retry first commits an empty operation under the id. Every delayed try then finds a receipt.

**Rejected.** Reading the marker in every first try would make each write of these SDKs a transaction across namespaces.

**Test.** `test_a_retry_that_a_live_object_answers_stops_its_delayed_first_try`.

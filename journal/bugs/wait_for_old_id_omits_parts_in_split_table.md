# A wait for an old id omitted parts in a split table

**Found by** the model-run tester `receipt_seal_fixes`, in the fix of [slow_client_clock_shortens_receipt_retention](slow_client_clock_shortens_receipt_retention.md).

**How it showed.** A client's clock was a minute behind. Seconds after its commits, about half of its waits in a split table got `committed` with only some parts, and without `evidence`.

**Cause.** A wait or an abort asks all shards. One without the receipt or the claim, whose horizon had passed the id, answered from a live part. That reply had the rank of a receipt, so it ended the query if it arrived first.

**Fix.** Such a reply ranks below a receipt, a claim and an error, so the query waits for the other shards.

**Cost.** A wait or an abort for an expired operation needs an answer from each shard of its id's generation. The search for its live parts already needed all current shards.

**Tests.** `LivePartTest.AnEarlyReplyFromALivePartHidesNoReceiptOfAnotherShard`, and the script.

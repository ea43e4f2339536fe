# A delayed first try executed again after its clock was set back

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** A first try, signed by a clock that was 2 minutes ahead, waited in a paused gateway. The clock was corrected, the retry committed, and its receipt was archived. The first try then replaced a later write.

**Cause.** A first try skipped the key runs that end before its own timestamp, as if later tries always had later timestamps.

**Fix.** It searches the key runs of the 30 minutes before its timestamp, which is the greatest difference between two clocks that signatures
accept. A search of all key runs was rejected, because it would add several store reads to every write of a busy bucket.

**Cost.** A first try reads a block of each merged key run that ends within that time. The leader has the fingerprints of the others.

**Test.** `ReceiptTest.DelayedFirstTryFindsARetryWithAnEarlierTimestamp`.

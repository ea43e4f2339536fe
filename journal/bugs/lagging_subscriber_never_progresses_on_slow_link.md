# A lagging subscriber got only `unavailable` on a slow link

**Found by** the model-run tester test-clients.

**How it showed.** At 10 MB/s, each call downloaded the same segments again, and failed.

**Cause.** A call needed all 64 segments of a batch within 2 s.

**Fix.** The [steps of a batch](feed_expires_after_many_small_transactions.md) start with two segments. If a later step times out, the call returns the whole transactions that it has.

**Test.** `LaggingSubscriberTest.EachCallAdvancesOnASlowLink`.

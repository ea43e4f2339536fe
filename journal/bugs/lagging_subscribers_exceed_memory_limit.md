# Lagging subscribers exceeded `memory-limit`

**Found by** the model-run tester test-clients.

**How it showed.** Eight subscribers took a node with a limit of 2,048 MiB to over 2,600 MiB.

**Cause.** Each call kept the events of 64 segments, but reserved memory for one event.

**Fix.** That of [feed_expires_after_many_small_transactions](feed_expires_after_many_small_transactions.md).

**Test.** `LaggingSubscriberTest.APageHasAboutOneBatchOfBytes`.

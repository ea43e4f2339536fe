# The feed was `expired` for a subscriber that was 4 s behind

**Found by** the model-run tester test-clients.

**How it showed.** With a `memory-limit` of 2 GiB, a subscriber that was 64 transactions of 1 MB behind got 410.

**Cause.** A batch of the history had 64 segments, whatever their size. Its reply then exceeded the memory limit.

**Fix.** `HistoryReader::ReadSlots` reads the segments in steps, and ends a batch at `batch_bytes`, as a stream does. A stream that has caught up only in part confirms nothing. A full batch of small events takes one more round trip.

**Test.** `LaggingSubscriberTest.APageHasAboutOneBatchOfBytes`.

# Repeated segments and failing packs sustain the queue of a saturated store

**Found by** a benchmark of 32 nodes on an emulator with one thread.

**Symptom.** The publish p99 was 20 to 27 s, and thousands of reads failed.

**Cause and fix.** See [the decision](../saturated-store.md).

**Test.** The load scenarios `saturated_store` and `overloaded_store`, and `LinkMonitorTest.StoreHasAQueueOnlyIfNoReadIsFast`.

# A namespace whose load took over 120 s was never loaded

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** `deed resolve --timeout 3600` did not answer on a link where the load takes 128 s.

**Cause.** `ReplicaLoader` had a deadline of 120 s, and dropped its replica after an error. `NamespaceReader` also evicted a running loader
once its last caller had left for 30 s.

**Fix.** Loads and catch-ups run while downloads make progress, [like the reads of a tail](slow_tail_read_blocks_takeover.md). A running loader
is not idle, so the next try of a caller finds its result.

**Cost.** A load continues after its callers have left. It still starts over if the collector deletes a section that it needs, which
takes a newer snapshot and the retention period.

**Test.** `SlowLinkTest.LoadFinishesAfterItsCallerHasTimedOut`. The script now answers after 136 s.

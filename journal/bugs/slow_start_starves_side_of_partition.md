# A caller's backlog never drained while the sides of a partition took turns

**Found by** the test `FailoverTest.BothHalvesOfAPartitionCommitWithoutASeal`, after the greeting on new connections had
changed its timing.

**How it showed.** In 2 of 20 seeds, the larger side committed about 1,130 of 2,000 operations in 20 s. Its latency reached 8
s in another seed.

**Cause.** A caller starts each term with one credit after an outage, and doubles its credits once per round trip. A turn
lasts about five round trips, so it committed fewer operations than arrived.

**Fix.** If the previous slow start began less than 4 s ago and the leader was not overloaded, the caller keeps half of its
credits. In 60 seeds, that side then committed at least 1,832 operations.

**Cost.** After two takeovers within 4 s, the second leader gets more than one request from each caller at once.

**Test.** That test, unchanged.

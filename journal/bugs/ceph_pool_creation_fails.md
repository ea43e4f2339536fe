# No pool could be created on a Ceph cluster with ordinary latency

**Found by** the model-run `assumptions` test, on 0.3.0.

**Symptom.** With 3 ms per OSD operation, the first node exited after 30 s: its check of racing overwrites "could not be
evaluated".

**Cause.** RGW answers 412 only if the ETag differed when it read the object. A write that loses inside RADOS gets 500. All four
racers read before any wrote, so no round had the rejected loser that a pass needs.

**Fix.** `SendRacingWrite` retransmits a racer once after a 500, and it then gets its 412. The check is as strict as before: a
defect is still proven by two successes or by the stored id. Counting the 500 as a rejection would have let a store pass that
merely fails.

**Cost.** None on other stores.

**Test.** `test_pool_is_created_if_the_losers_of_a_race_get_500` in `tests/stores/test_store_behaviors.py`, on the emulator's
`--racing-overwrites-fail`.

# Slow deletions stopped reclamation

**Found by** the model-run `assumptions` test, on 0.3.0 with Ceph RGW 16.2.

**Symptom.** At 12 ms for each key, the same request of 1,000 keys timed out 24 times in 110 s, and the backlog never shrank.

**Cause.** A request had 10 s, and only throttling made it smaller.

**Fix.** A timeout halves the size of the following requests, and with it the number of keys in flight. A prompt reply doubles the size again.

**Cost.** A lost reply makes a few requests smaller. Each step of 8,000 keys finds the size anew.

**Test.** `SlowLinkTest.DeletionsShrinkUntilTheStoreAnswersInTime`. The script's erasure now takes 37 s.

# Short garbage lists delayed an erasure beyond its timeout

**Found by** the model-run simulator seeds 6005273, 6028955, 6071415 and 6081998, once an erasure had 10 minutes again.

**Symptom.** The erasure timed out while the collector was deleting thousands of keys at 10 to 50 a second.

**Cause.** Each list of a marker had its own DELETE request, one after another. The simulator draws lists of as few as two entries. Real lists have up to 131,072, and
no user can set that limit.

**Fix.** Consecutive lists share their requests.

**Test.** `ReclamationTest.ShortListsOfAMarkerShareDeleteRequests`. The erasure of seed 6005273 takes 140 s with the fix. The fix gives seeds 6028955 and 6071415 runs without an erasure.

**Seed 6081998, replayed.** It fails at commit 3e158511: after 613 virtual seconds, 650 rounds have committed, but the garbage of only 99 is deleted. The fix was applied to that commit
behind a switch that takes effect at a given virtual time, so that the run is identical until then. The faults end at 6 s.

| Fix in effect | Result | Virtual seconds | Rounds |
|---|---|---|---|
| Never | The erasure times out, with the original digest | 613 | 650 |
| From 100 s, when the backlog exists | Passes | 310 | 275 |
| From 14 s, or from the start | Passes | 138 | 115 |
| Never, but with [the fix of the waker](fast_clock_wakes_idle_shards_in_every_pass.md) | Fails, with the original digest | 613 | 650 |

So the explanation is right. The cause was in the product, and it delayed deletions without losing anything.

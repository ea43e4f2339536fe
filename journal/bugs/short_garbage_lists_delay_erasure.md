# Short garbage lists delayed an erasure beyond its timeout

**Found by** the model-run simulator seeds 6005273, 6028955, 6071415 and 6081998, once an erasure had 10 minutes again.

**Symptom.** The erasure timed out while the collector was deleting thousands of keys at 10 to 50 a second.

**Cause.** Each list of a marker had its own DELETE request, one after another. The simulator draws lists of as few as two entries. Real lists have up to 131,072, and
no user can set that limit.

**Fix.** Consecutive lists share their requests.

**Test.** `ReclamationTest.ShortListsOfAMarkerShareDeleteRequests`. The erasure of seed 6005273 takes 140 s with the fix. The fix gives seeds 6028955 and 6071415 runs without an erasure.

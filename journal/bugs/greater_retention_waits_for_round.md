# A greater retention counted only after the next round

**Found by** the model-run `test_history` test of 2027-01-08, on commit 6958471.

**How it showed.** A server with 3,600 s joined one with 1 s while no round committed. A removed version got 410 after 3 s.

**Cause.** Only the commit of a round wrote the retention to `gc/state`.

**Fix.** S82. A server raises the value there before it opens its log, and whenever a poll shows a lower one, as after a repair. Running leaders read it within 5 s.

**Cost.** The first server of a pool writes `gc/state` once more.

**Test.** `RetentionTest.APausedCollectorDoesNotDelayAGreaterRetention`.

# A node with a slow clock took ids whose receipts were already due

**Found by** `RegressionTest.NodeWithASlowClockGetsIdsWellAboveTheHorizon`, after the empty segments of S98 had changed its timing.

**Symptom.** With a `receipt-retention` of 10 s, the receipt of a commit had expired after 5 s.

**Cause.** After a reply of `BELOW_HORIZON`, the node took timestamps of one retention period above the horizon. The horizon rises only when receipts
are dropped, and lagged by 22 s. So the new id was 11.7 s old.

**Fix.** A node whose own clock is below the horizon takes the store's time.

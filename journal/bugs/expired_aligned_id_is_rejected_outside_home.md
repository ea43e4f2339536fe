# An expired aligned id got 400 outside its home

**Found by** the model-run `history` test of 2027-01-09, on commit b7af7618. No release had it.

**How it showed.** After `receipt-retention`, a wait or an abort of a committed rename in its source got 400 instead of `below_horizon`.

**Cause.** Outside the home of an [aligned id](../operation-ids.md), every reply without a receipt counted as the absence of a claim.

**Fix.** Only a reply from above the horizon does.

**Test.** `LivePartTest.AnExpiredClaimGivesNoErrorAndNoFalseHome`, and `tests/reproductions/expired_aligned_id_is_rejected_outside_home.py`.

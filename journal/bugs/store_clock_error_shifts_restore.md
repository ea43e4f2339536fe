# A constant error of the store's clock shifted `restore --at`

**Found by** the model-run `review_b` test of 2027-01-08, on commit 36248f3.

**How it showed.** With S83, the store's clock was 60 s behind. A restore to a time before a removal succeeded with the state after it.

**Cause.** The timeline followed the store's clock, and the caller's time was compared with it unchanged.

**Fix.** A node refuses a restore to a time while its clock needs a correction of more than a second, and names both times. Converting the
time was rejected: the node cannot tell whether its own clock or the store's is wrong.

**Cost.** While the store's clock is wrong, restores need an operation id or a revision.

**Test.** `RetentionTest.ARestoreToATimeNeedsClocksThatAgree`.

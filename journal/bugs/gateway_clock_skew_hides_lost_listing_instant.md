# Skewed clocks hid the lost instant of a listing

**Found by** the model-run test `losses`, on version 0.5.0.

**How it showed.** With a gateway 9 minutes behind, the second page continued at the current state after an erasure.

**Cause.** A continuation token had one node's wall time, which another node compared with its own.

**Fix.** Both times are corrected by the store's clock (S83).

**Test.** `RetryAgeTest.StepOfTheClockHidesNoLostInstantOfAListing`.

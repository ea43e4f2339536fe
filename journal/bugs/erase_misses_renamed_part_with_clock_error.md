# With a slow clock, an erasure left the bytes beside a renamed part

**Found by** the model-run `test_history` test of 2027-01-08, on commit 6958471.

**How it showed.** During an erasure, parts were renamed to a leader whose clock was a minute behind. The command succeeded, and their segments kept removed bytes.

**Cause.** A leader erased an imported object only if its write time, by another node's clock, preceded the request by its own clock.

**Fix.** Both times are corrected by the store's clock (S83), and the comparison allows for the remaining 2 s. Erasing every imported object was
rejected: each publish imports the objects that its node has uploaded, so an erasure would never end under load.

**Test.** `ClockErrorTest.TimestampsOfTwoLeadersAgree` shows the correction.

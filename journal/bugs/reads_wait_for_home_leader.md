# Reads of a healthy table waited for another table's takeover

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** After the home of a rename had crashed, a resolve and a listing of the target got 503 until the home had a
leader.

**Cause.** The reader found the decision in the store, but the target's leader accepted it only from the home's leader.

**Fix.** A leader resolves an intent whose decision a reader has found. It ignores the try ids of a revision token, which comes
from a caller.

**Test.** `AcknowledgementTest.ReadsDoNotWaitForTheNextLeaderOfTheHome`. The reproduction is
`tests/reproductions/reads_wait_for_home_leader.py`.

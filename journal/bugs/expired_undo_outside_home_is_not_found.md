# An expired undo outside the operation's home was `not_found`

**Found by** the model-run test of the core of 2027-01-09.

**How it showed.** One transaction took a snapshot of `table` into `archive`, and dropped `table`. After the undo period, its undo got 404 instead of 410.

**Cause.** `RevisionFinder::FindReceipt` took the claim in `table` (S48) for a refusal.

**Fix.** It follows the claim, and answers `expired` if the operation has committed.

**Test.** `IdClaimTest.AnUnretainedDropOutsideTheHomeIsExpired`, and `tests/reproductions/expired_undo_outside_home_is_not_found.py`.

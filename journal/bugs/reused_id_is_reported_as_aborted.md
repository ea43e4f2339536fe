# A reused plain id got `aborted` instead of 422

**Found by** `tests/history_checker/id_races.py`, twice, while nodes failed.

**Cause.** After a takeover, a rejected use logs the winner's claim in its own home, to stop its delayed tries (S110). If both uses had the same home, the winner
then found its own claim there. It took that refusal for a part of an abort, and aborted the id in all shards. `id_claims.pml` had this step, but no property against it.

**Fix.** An operation that finds its own claim in its home is reported as reused (S140). Neither use commits, as before. Letting the winner commit would need receipts that change.

**Test.** `IdClaimTest.AnOperationThatARejectedUseHasStoppedIsReportedAsReused`, a check of `deed-sim --operation-ids`, and the mutant `own_claim_reported_as_abort`.

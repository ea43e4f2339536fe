# A rename or an exchange staged parts that were not in effect

**Found by** the [combined simulation](../combined-simulation.md), in one of about 3,000 seeds. Release 0.6.0 has the same code.

**Symptom.** The target of an exchange logged staged parts that referred to a segment of the source's log, which the store did not have yet. No acknowledged part was lost, since the decision waits for the source's own intent.

**Cause.** A lock whose parts are copied must wait until they are in effect (S17d). It chose that position by `reads_all_parts`, which a transfer does not set, and so waited for nothing.

**Fix.** `reads_all_contents` selects the shard's last position too. A transfer of a busy table may take one store write longer.

**Test.** `RegressionTest.ExchangeStagesNoPartBeforeItsSegmentIsStored`.

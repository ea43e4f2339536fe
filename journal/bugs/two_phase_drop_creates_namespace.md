# A drop with two phases made an unwritten namespace a valid source

**Found by** a model-run test of the recent changes.

**How it showed.** After a transaction had dropped an absent staging table, an exchange with that table committed and emptied the live one.

**Cause.** The share logged a change that removed nothing, and a version index above 0 counts as a write.

**Fix.** `AddDroppedPrefixes` skips a namespace that was never written and that the transaction does not write.

**Test.** `TwoPhasePlanTest.ADropDoesNotCreateItsNamespace`.

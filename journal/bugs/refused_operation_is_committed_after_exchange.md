# A refused operation was reported as committed after an exchange

**Found by** a model-run test of suspected losses.

**How it showed.** One plain id committed in one namespace and was refused in another. After their exchange and the expiry of the receipt, the retry got `committed`.

**Cause.** A live part with the id proved the commit, although a transfer had brought it from another namespace.

**Fix.** The properties store the greatest version index that a transfer has brought, and only later parts are a proof. For a transfer of 0.5.0, the shards that took part use their timeline.
The cost is that an operation whose parts have left and returned gets `below_horizon` after the expiry of its receipt.

**Test.** `TwoPhasePlanTest.ATransferredPartProvesNoCommit`.

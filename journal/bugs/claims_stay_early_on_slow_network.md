# Claims stayed early on a slow network

**Found by** a model-run [review of the changed tests](../test-review-fleet-and-features.md).

**How it showed.** At a network latency of 300 ms, 15 of 60 claims were still granted early. No answer was wrong, but each lease risks fences.

**Cause.** `ClaimWitness::IsSlow` expired 5 s after a slow round. A leader that got claims less often renewed its lease each time.

**Fix.** It also holds until a round has been fast.

**Test.** `IdClaimWithoutMovesTest.ASlowNetworkEndsTheLeasesWithoutAFence`.

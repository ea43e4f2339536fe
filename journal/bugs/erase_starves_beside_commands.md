# Regular commands kept an erasure from finishing

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** Beside a `deed publish` every 5 s, `deed gc erase` failed at its deadline with "is sealed, but not retired".

**Cause.** Each command leaves a sealed log, and the request counted only in two consecutive cuts that had none.

**Fix.** A sealed log without terms has no part to move, so the summary of a round ignores it. Its tail and checkpoints may still hold removed data,
so the erasure starts to count its last rounds only after the logs that it ignored have left the cut.

**Rejected.** Ignoring only the logs that registered after the request needs more stored state, and covers fewer logs.

**Cost.** None.

**Test.** `ErasureTest.FinishesWhileEachRoundFindsTheSealedLogOfACommand`.

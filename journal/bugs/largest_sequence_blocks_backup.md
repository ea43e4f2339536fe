# One put with the largest permitted sequence made every backup fail

**Found by** the model-run tester `leads`.

**How it showed.** The library stated the sequence 2^60, and the next part of that table got a higher one. `deed backup` then exited with "sequence is 1152921504606846978; it must be 0 to 1152921504606846976".

**Cause.** Callers and copies had the same limit.

**Fix.** The library checks its limit of 2^60 itself, as the HTTP API checks 2^53. An export may state 2^61, and a backup or a restore 2^62. Lowering the library's limit would have left the existing pools without a backup.

**Tests.** `TwoPhasePlanTest.ACopyStatesASequenceThatFollowsTheLargestOneOfACaller` and `MutationTest.AStatedSequenceLeavesRoomForThoseOfLaterParts`.

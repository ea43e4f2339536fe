# A repair listed a false loss after the rollback of a term without records

**Found by** damage seed 4007761, in a model-run search.

**Symptom.** A node bound term 3, stored it in the marker and exited before it wrote a record. The binding was rolled back, and the
collector retired that log. The repair listed terms 4 to 5 as lost, which had never existed. The namespace stayed unreadable
without `--discard-lost`.

**Cause.** The repair took a last term in a retired log for proof of a lost snapshot, because a log is retired only after its terms
have successors. The collector knows only the terms that a log holds, and this one came from the marker (S78).

**Fix.** A retired log is evidence only for a term that it holds.

**Test.** `LostRecordsTest.RolledBackTermWithoutRecordsInARetiredLogIsNoLoss`.

# One revision listed two states

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** A reader of the store listed three parts, and later one part with the same revision.

**Cause.** The position that a reader computes for an unresolved transaction was named by the try alone. A removal advanced the
stored state without passing the reserved versions, so both states gave the same position.

**Fix.** The name of that position is a hash of the try and the stored position, so any change expires the revision.

**Test.** `AcknowledgementTest.RevisionWithAnUnresolvedRenameNeverListsAnotherState`. The reproduction is
`tests/reproductions/revision_changes_while_unresolved.py`.

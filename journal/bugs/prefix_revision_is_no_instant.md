# The revision of a listing with a prefix lacked an acknowledged rename

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** The revision had a later publish, and lacked an earlier rename outside the prefix.

**Cause.** The listing checked only the intents within its prefix, and the rename was acknowledged before its resolution.

**Fix.** S47; see [feed_misses_acknowledged_rename](feed_misses_acknowledged_rename.md) for the design and its cost.

**Test.** `AcknowledgementTest.RevisionOfAnotherPrefixHasAnAcknowledgedRename`. The reproduction is
`tests/reproductions/prefix_revision_is_no_instant.py`.

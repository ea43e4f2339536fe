# The revision of a prefix's undo had half transactions

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** Listed without its prefix, it had parts under two names, and its feed stopped.

**Cause.** It holds the positions at which each shard applied the drop. They are one instant only for the dropped names.

**Fix.** The token states its prefix. A wider listing or restore, and the feed, reject it.

**Test.** `ShardTest.RevisionOfTheUndoOfAPrefixServesOnlyThatPrefix`. The reproduction is
`tests/reproductions/undo_revision_has_half_transactions.py`.

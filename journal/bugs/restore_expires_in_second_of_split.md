# The state before an operation just after a split was `expired`

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** `--before` got 410 milliseconds after the operation, if a split had ended in the same second.

**Cause.** `Timeline::Advance` merged the entry of the move with the later changes of its second, so a search found only an entry before the move.

**Fix.** A move has an entry of its own. Its time is that of its transaction, under its locks, because one shard may resolve it after another has committed the operation.

**Cost.** One more entry for each move.

**Test.** `TimelineTest.FindsAMoveAfterLaterChangesInItsSecond`.

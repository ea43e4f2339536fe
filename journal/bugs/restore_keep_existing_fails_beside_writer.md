# One concurrent put failed an undo with `keep_existing`

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** A writer published a dropped name during the undo, which ended with `precondition_failed` and left about 1,000 parts absent.

**Cause.** The restore selected absent names from a listing. One name that was bound later refused the whole transaction.

**Fix.** `Put` and `Clone` have `ignore_existing`, so the leader skips such names under its locks. Removing the refused name and retrying was rejected as the
only fix: a writer that binds names in order is ahead of every retry. That remains for leaders of 0.3.0, which ignore the field.

**Cost.** One optional field of the peer protocol.

**Test.** `RestoreTest.UndoSkipsTheNamesThatAWriterBindsMeanwhile`.

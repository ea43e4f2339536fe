# A repeated erasure forgot the keys that the store had refused

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** The first command failed on refused keys. The second succeeded, and most chunks remained.

**Cause.** The actor finished the marker, and kept the refused keys only in its memory until its next round.

**Fix.** The marker, and each later one, is finished only after a committed root has the refused keys. Another actor therefore deletes the marker's
objects again. Stopping at the first refused key was rejected: one key that the store always refuses would end all reclamation.

**Test.** `ErasureTest.ARepetitionDeletesTheKeysThatWereRefused`.

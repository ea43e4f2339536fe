# Parts of an open view were `expired` after a split

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** After a split, a repack and a restart, reads of an open view got 410 while its renewals succeeded.

**Cause.** The retained copy stays in the old shard, and is repacked there. The reader took the outdated locations from the new shard's history, and asked it again when their object was missing.

**Fix.** After a missing object, the reader first asks for a copy of the version that has a reference, in all shards that have owned its
name. If that has the same locations, the error is `corrupt`. Only without one does it use the history. The opposite order was rejected: the
reader would alternate between the two locations if both objects were missing.

**Test.** `ReadTest.ClassifiesAMissingObject`.

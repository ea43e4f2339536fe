# A lost object of an open view was reported as `expired`

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** A blob that only a view retained was deleted from the store. The read got 410 instead of `corrupt` with the key.

**Cause.** The reader reported a missing object only for the current version.

**Fix.** After a missing object, the reader first asks for a copy of the version that has a reference, in all shards that have owned its
name. If that has the same locations, the error is `corrupt`. Only without one does it use the history. The opposite order was rejected: the
reader would alternate between the two locations if both objects were missing.

**Test.** `RetentionTest.ALostObjectOfAViewIsCorrupt`.

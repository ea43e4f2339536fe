# A split cut inserts with a `require` from 600 to 10 a second

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** After an automatic split, up to 46% of the inserts got 504.

**Cause.** Each insert locked the required name exclusively, for two store writes.

**Fix.** Tries share the lock on a name that they only require or clone, and reads ignore such locks. A writer of the name queues
behind the shared locks, and later ones wait for it. It queues only while it holds no other lock, and a try that waits while it
holds locks shares none, so nothing deadlocks. A leader of 0.3.0 ignores the new field, and locks exclusively.

**Rejected.** Not counting these inserts as load would avoid only this split, and neither a table that is split already nor a
`require` in another namespace.

**Test.** `StarvationTest.InsertsThatRequireOnePartNeitherWaitForEachOtherNorStarveItsUsers`, and the mutant
`changed_name_is_shared`. The reproduction is `tests/reproductions/split_serializes_require.py`.

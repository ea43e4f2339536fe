# A move between nodes with different clocks expired replaced versions

**Found by** the model-run `test_history` test of 2027-01-08, on commit 6958471.

**How it showed.** After a move to a node whose clock was an hour ahead of the previous leader's, a version that had just been removed got 410.

**Cause.** Removals had the leader's wall clock, and its successor allowed for 30 minutes of skew. A node corrects the time of its signatures, so nothing bounds the skew.

**Fix.** S83. A leader takes its timestamps from its own clock only while that agrees with the `Date` headers of the store. Otherwise it takes the nearest
time that they permit. Successive replies narrow that range to about a second. Keeping all history until a leader has had a shard for the retention period was rejected: a shard that moves often would keep it for ever.

**Test.** `ClockErrorTest.TimestampsOfTwoLeadersAgree`.

# A node that had read a log before took three lost segments for its end

**Found by** the model-run `review_c` test, on the first fix of [lost segments](known_5_lost_last_segments.md).

**Symptom.** A node read a namespace from the store. The leader acknowledged ten more parts and was killed, and the store lost the
first three of those segments. The node answered 404 for an intact later part, and listed 1 of 11 parts.

**Cause.** A later walk reads two slots, and the slots were listed only for the first view and the first fenced one. A read never
fences.

**Fix.** Each refresh lists the later slots, beside its walk. Listing only every few seconds was rejected, because it leaves
wrong answers in between. So was a wider walk, which only moves the limit.

**Cost.** A read that is served from the store, because its node is read-only or cannot reach the leader, takes one LIST more. At
S3's prices that costs as much as 12 GETs. Concurrent reads share it, and reads through a leader are unaffected.

**Test.** `LogTest.FollowerReportsAGapInAnOpenLog` in `tests/log/log_test.cc`.

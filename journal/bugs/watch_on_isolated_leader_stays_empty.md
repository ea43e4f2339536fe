# An isolated former leader answered "no changes" without end

**Found by** the model-run `reports` test of 2027-01-08, on commit 6958471.

**How it showed.** A leader lost the store and its peers. Its waiting subscribers got empty answers for 100 s after a successor
had committed.

**Cause.** A heartbeat replaced the read of S63, and the leader produced heartbeats from a timer.

**Fix.** A stream has a confirmation time: the send time of the last read that found the head open, with no later change. A source
passes it on as an offset from the arrival of the poll, so that a delay only makes it older. An answer is empty only if that time,
or a read, follows the start of the call.

**Cost.** An idle leader reads its head every 2.5 s, so a shorter wait that ends empty may cost a request to the leader and a read
of the head.

**Rejected.** A limit on the age of the last head read would have left a stale answer possible for that long.

**Test.** `AcknowledgementTest.IsolatedLeaderDoesNotReportThatNothingHasChanged`. The reproduction is
`tests/reproductions/watch_on_isolated_leader_stays_empty.py`.

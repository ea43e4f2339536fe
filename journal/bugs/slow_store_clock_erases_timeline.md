# One write under a slow store clock made `restore --at` succeed with a later state

**Found by** the model-run `review_e` test of 2027-01-08, on commit 7a91410.

**How it showed.** One publish had a timestamp that was 60 s too early. A restore to a time within that minute had the later changes.

**Cause.** The [fix for a fast clock](fast_clock_breaks_later_restores.md) took a lower timestamp as proof that the earlier entries were wrong, and replaced them.

**Fix.** The timeline cannot tell which clock was wrong. It stores the range between the two timestamps, and finds no position for a time in it. A drop's view excludes that range too.
Refusing all times below `max_future_time_ms` was rejected, because ordinary transactions across shards raise that field.

**Cost.** Two optional fields. Several steps within one retention period make one range.

**Test.** `TimelineMoveTest.TimesThatTheClockShowedTwiceSelectNoPosition`.

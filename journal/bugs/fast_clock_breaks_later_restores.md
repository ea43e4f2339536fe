# One write under a fast clock made later restores stale

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** After a rename from a server that was 120 s ahead, `--at` omitted all later parts of an unsplit table whose leader's clock was correct.

**Cause.** The timeline took the other server's time, and raised every later time to it. S83 limits that error to about 2 s, which still exceeds the promised second.

**Fix.** The timeline has the times of the shard's own leader. If such a time is over a second before the last entry, as after a takeover from a fast clock, the later entries
are replaced, and the times between the two are [refused](slow_store_clock_erases_timeline.md). Both cases record that a timestamp was in the future, so [S91](known_21_restore_reorders_with_clock_error.md) refuses those times in a split table.

**Cost.** The states of those times can be selected only by an operation or a revision.

**Tests.** `RestoreTest.FastClockOfAnotherLeaderHidesNoLaterChange` and `TimelineMoveTest.TimesThatTheClockShowedTwiceSelectNoPosition`.

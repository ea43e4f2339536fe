# A restore of a split table missed a clock error that was slewed away

**Found by** a model-run review of S91 on 2027-01-08. The script shows it on commit 88ec309, in 3 of 3 runs.

**How it showed.** Two of four leaders were 100 ms ahead during 20 sequential publishes, and then lost that time at 50 ms a second. The state before the third publish had ten parts.

**Cause.** The restore compared the leaders' clocks when it ran, and trusted the result for the past unless a clock had stepped against the monotonic clock. Linux slews both of them.
The same design [refused](restore_expires_after_shard_move.md) every time before a change of leader.

**Fix (S91).** The evidence is now collected when the changes are made, and stored.

1. Every second, the leader of shard 1 compares the clocks of all leaders by round trips. Each states the timestamps of its changes since the last comparison.
2. They are *verified* if the clocks are within 4 ms, the comparison follows within 5 s, and the clock has made no step. Otherwise their range goes into the record, which is part of the timeline of shard 1.
3. A step is now any change of over 300 ppm against `CLOCK_MONOTONIC_RAW`, which no daemon adjusts. So a fast slew between a change and its comparison is noticed, and a slow one is bounded.
4. A restore waits until the record covers its revision, and is `expired` if an unverified change is within 4 s of its time.

**Rejected.**

- The raw clock alone. Oscillators differ by tens of ppm, so an error can also grow and shrink without any daemon.
- A new internal part for the record. Version 0.3.0 takes an unknown one for corruption, whereas it only drops an unknown field, after which the affected times are refused.
- libfaketime for the script. Its rate option did not bring the clocks into agreement at the computed time, and a node hung with its timestamp file. A slow clock does not show the bug either, because S83 corrects it in steps.

**Cost.** A write to a split table takes at least 15 instead of 5 ms: two comparisons and their drift can lie between two leaders. Each split table costs one message for each shard and second,
and while it changes, one read proof for each shard and one record. A restore of a busy table waits up to a second for the next comparison. Times at which a daemon slewed a clock by over 300 ppm are refused,
as are those at which no server led shard 1.

**Tests.** `SplitRestoreTest.RefusesTheTimesOfAnErrorThatWasSlewedAway`. The simulated monotonic clock cannot be slewed, so only `tests/reproductions/slewed_clock_reorders_restore.py` gives the wrong state without the fix.

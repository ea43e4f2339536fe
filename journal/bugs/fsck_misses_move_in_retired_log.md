# A paused `deed fsck` missed the move in a log that was retired meanwhile

**How it showed.** During a pause of `deed fsck --verify-data`, a node started, renamed a table with a corrupt blob and stopped, and the collector retired its log. The check exited with 0.

**Cause.** `MoveFollower` found new logs only in `members/`, which a retired log has left.

**Fix.** A log is unregistered only after a committed cut has included it (S20). So each poll also reads `gc/state`, and follows the logs in the cuts of the rounds since the previous poll.
If the collector has deleted one of those roots or segments, the sweep starts again. This costs one read for each poll, and one for each round.

**Rejected option.** Starting again whenever two rounds separate two polls needs no roots, but could fail the check of a healthy pool with a short `gc-interval`.

**Two further defects.**
- `MoveFollower::Start` dereferenced the null checkpoint of a retired log. This was found by reading.
- With the additional reads, the pause of 10 minutes in `StartsAgainIfTheCollectorHasDeletedTheRecordOfAMove` fell into the load of a namespace. The load took the pause for a stall, and the check failed with `unavailable`.
  The sweep now repeats such a load once, within the same deadline. The test is unchanged.

**Test.** The script of this name.

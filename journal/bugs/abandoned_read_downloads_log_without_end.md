# One timed-out resolve made a node download a log without end

**Found by** the model-run test of the erasure and takeover fixes. It was a regression of [the fix for slow tails](slow_tail_read_blocks_takeover.md).

**Symptom.** A node could not reach a leader whose log grew by 1.5 MB/s, and its link to the store had 1 MB/s. After one resolve, it kept
that link full for the 220 s observed, and its memory grew from 42 to 175 MB.

**Cause.** A refresh of `LogTail` no longer had a deadline, and its walk ended only at an empty slot. It kept each segment until then,
although newer checkpoints covered them. A refresh also repeated its walk for as long as it ended below the floor.

**Fix.** A long walk follows the head every 30 s, which drops the segments below the checkpoint. If that checkpoint has passed the walk,
the refresh fails with `unavailable`. So does one whose walk ends below the floor after 30 s. The segments that it read are then of no use,
so no progress is lost: a caller that still waits retries from the new checkpoint, and an abandoned loader becomes idle.

A bound on the time since the last caller was rejected, because it would discard loads that can finish.

**Cost.** One read of the head, and of a new checkpoint, for each 30 s of a walk. A node still cannot load a log that grows faster than its link.
A takeover that needs such a log keeps retrying, with bounded memory.

**Test.** `LogTest.RefreshEndsIfTheLogGrowsFasterThanItIsRead`.

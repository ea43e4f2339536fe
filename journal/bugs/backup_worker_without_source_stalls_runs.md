# A backup worker without its source stalled each shared run

**Found by** a model-run test of the features of 0.5.0. The lag rose from 1 s to 115 s.

**Cause.** A heartbeat showed only that the worker reached the backup. So the worker kept its tasks until four tries of a read had timed out, and then joined the next run.

**Fix.** A worker lists the source's store before it joins or leads a run, and before each heartbeat. The existing `--worker-timeout` then covers this fault too. It costs one LIST every 4 s for each worker.

| Rejected option | Reason |
|---|---|
| The leader withdraws a task after a time | One large part on a slow link may take any time, and a leader can lose the source too. |
| A read of a part as the check | A peer answers it even if this worker cannot reach the store. |

**Cost on a full link.** The LIST shares the link with the downloads. Three workers copied 60 MiB over source links of 3 MB/s in 11 s with and without the check. With a timeout of 4 s, they took 13 s instead of 11 s.
These are single runs at a load average of 70. Over emulated links of 1 MB/s, parts of 4 MiB made no progress in 80 s, also without the check and without `--shared`. The emulator sends a body only after its whole delay; see the [later check](../independent-check-of-features.md#the-changes-for-the-release).

**Tests.** `test_shared_run_outlasts_a_worker_that_loses_the_source`, and the script of this name. Both fail on 5868c0e5. The script used to pass by chance, when the worker joined after the parts were assigned.
With slow listings for the leader, it failed in three of three runs. A first version of the other test passed without the fix, because the stall of 115 s was just below its timeout.

# A node that is slow from its start is never relieved (open)

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** One of six nodes had 5% of a core before its load began. It never reported itself degraded and kept its tables, and
the fleet's publish p99 was 6 s.

**Cause.** `CongestionDetector::HasSlowedDown` compares the completed work with a usual rate, which is sampled only while timers are punctual.

**Attempts.** A comparison with the peers' gossiped load was rejected on reading: reads and large uploads count as no work, so a busy
node would look slow. A second criterion was written: timers are late, the node completes at least 20 operations a second, and its
thread gets at most 15% of a core by `CLOCK_THREAD_CPUTIME_ID`. It passed unit tests, but has not run in a node, and is not included.
It is `bench/alternatives/cpu-share-detection.patch`; `HealthMonitor::Run` must still pass `get_thread_cpu_time()` to `AddSample`.
It would miss a core that is slow but not shared.

**Test.** `tests/reproductions/node_that_starts_slow_is_never_relieved.py`, which is expected to fail.

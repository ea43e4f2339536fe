# A node that was slow from its start was never relieved

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** One of six nodes had 5% of a core before its load began. It never reported itself degraded and kept its tables, and
the fleet's publish p99 was 6 s.

**Cause.** `CongestionDetector::HasSlowedDown` compared the completed work with a usual rate, which is sampled only while timers are punctual.

**Fix.** A thread is also slow if its timers are late, it completes at least 20 operations a second, and it gets at most 15% of a core by
`CLOCK_THREAD_CPUTIME_ID`. As before, most peers must be healthy. In one run of the script each, p99 fell from 8,229 to 140 ms.
A core that is slow from the start, but not shared, still looks like a busy one.

**Rejected.** A comparison with the peers' gossiped load, on reading: reads and large uploads count as no work, so a busy node would look slow.

**Test.** `CongestionDetectorTest` in `tests/node`, and the script of this name.

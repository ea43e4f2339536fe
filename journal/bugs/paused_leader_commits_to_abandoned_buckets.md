# A paused leader committed in zonal buckets that a repair had abandoned

**Found by** the model-run tester `stores`.

**Symptom.** A leader's machine was paused with its clock, and a repair abandoned two unreachable buckets. They returned, and the leader acknowledged new parts that only they held.

**Cause.** A zonal segment accepted a read of the head from the last 3 s, and the repair waited 4 s after its fence (S77). It cannot fence the mirrors that it cannot reach.

**Fix.** A zonal segment needs a read of the head that was sent after its write, like any other (S5). The repair no longer waits. The first fix accepted a read beside the write, which
[was not enough](isolated_leader_commits_after_abandonment.md).

Accepting three open mirrors instead of the head would keep the old latency while all buckets answer. It was not built: a repair may reach none of the three, and could then never abandon the set.

**Cost.** A zonal publish waits for a GET in the standard bucket, and stays unresolved at once while that bucket is down. [The figures](paused_leader_counts_emptied_bucket.md) include it.

**Tests.** `PausedLeaderCommitsNothingInAbandonedBuckets`, `model/zonal_abandonment.pml`, and the paused leader of `LoseZonalQuorum` in the simulator.

# A node kept acknowledging after its pool was restored over it

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** A copy of the stopped pool was written back without deletions while a node ran. The node acknowledged 306 parts in
33 s, and all were lost. With a paused collector it never stopped.

**Cause.** The writer watched only its own log. A valid copy predates that log, so such a restore leaves it intact, and rolls back
the bindings that lead to it.

**Fix.** Every valid copy lacks the log's entry in its member shard. `HeadMonitor` reads that shard 400 ms after its last read
while the log is busy, and stops the process if the shard went backwards or omits the open log. The second test is needed because
nine later revisions hide a rollback from `PoolGuard`. After an idle second, the round that proves the next segment or read waits
for this check, so an idle node does not acknowledge one last write.

| Option | Verdict |
|---|---|
| Read `gc/state` more often | Rejected. It does not change while the collector is paused. |
| Reread the bindings | Rejected. A log may lead thousands. |
| Let every round wait for the shard | Rejected. It doubles the head reads, and a restore is not atomic anyway. |
| Poll while idle | Rejected. An idle node has a budget of one request a second, and answers nothing without a round. |

At first these reads had the log's priority, which discounts them under a rate limit. They raised `settled_read_limit_ratio` of
`throttled_bucket_settled` from 1.06-1.11 to 1.08-1.13 (seeds 1 to 5). They now count in full, and are 900 ms apart under a limit,
which gives 1.07-1.10. A throttled node therefore notices a restore later.

**Cost.** About two GETs a second for each busy node. A rollback of only a member shard now stops the busy nodes that it lists,
as a rollback of `gc/state` does. Writes that are acknowledged before the restore reaches the shard are still lost, like all
others since the copy.

**Tests.** `OverwritingRestoreTest` in `tests/node/stopped_node_test.cc`.

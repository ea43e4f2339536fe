# A snapshot exceeded the memory limit

**Found by** the model-run check of the new features, on commit 6b38e988.

**How it showed.** With a limit of 256 MiB, a snapshot of 300,000 small parts took a node to 399 MiB, and one of 80,000 parts with 2 KB of attributes to 674 MiB. In a container, that kills the node.

**Cause.** A snapshot is planned as one record, outside every budget.

**Fix.** If the node has a limit to respect, the home's leader first scans the source with bounded memory. It estimates four times each manifest plus 400 bytes, which fits the two peaks above.
Above three quarters of the limit less 96 MiB, it logs a refusal without reading or locking the source. So a retry learns the same outcome from any node.

| Source, at 256 MiB, one run each | Largest committed | Peak | Smallest refused |
|---|---|---|---|
| The same leader, 2 KB of attributes | 12,000 parts | 170 MiB | 15,000 |
| Another leader | 12,000 | 155 MiB | 15,000 |
| Split | 12,000 | 181 MiB | 15,000 |
| The same leader, 120 bytes | 90,000 | 187 MiB | 112,500 |

**Cost.** Such a node reads the source's manifests twice. A backup's large update uses a snapshot, and so fails if that does not fit.

| Rejected option | Reason |
|---|---|
| The sizes of the runs | They are compressed, and `content_bytes` counts file data. |
| A check in the node that receives the call | Its limit may differ from the leader's, and it would reject the retry of a committed snapshot whose source has grown. |

[Snapshots at once](concurrent_snapshots_exceed_memory_limit.md) were fixed later.

**Test.** `tests/reproductions/snapshot_exceeds_memory_limit.py`.

# Two lost zonal buckets made whole namespaces unrecoverable

**Found by** the model-run `log` test, on 0.3.0.

**Symptom.** Two zonal buckets were deleted. After its leader's restart, a namespace was unreadable, including parts that had never
been in a zonal bucket, and the collector committed no round. No command helped. If the buckets returned empty, `deed repair` read
slots for ever.

**Cause.** An empty slot needs two answers, and nothing could declare them lost. The error for two empty buckets was `corrupt`,
which the repair took for a damaged segment in each further slot.

**Fix.** Rule S77, in `src/repair/zonal_repair.cc`. After `zonal forget` of two buckets, `repair --discard-lost` copies the third
bucket's segments to the standard bucket, and marks the set as abandoned. Its logs then read like standard logs. The third bucket
may lack the last acknowledged segment, so a seal after the first empty slot first states that this slot was durable. That is ordinary
evidence of a lost segment. The existing repair therefore lists the loss and raises the horizon, and an interrupted repair leaves a
namespace `corrupt` instead of truncated. The loss of two buckets is now `misconfigured`, and its message names the commands.

| Option | Verdict |
|---|---|
| Count lost or forgotten buckets as empty | Rejected. Any takeover would silently end a log before an acknowledged segment. |
| Abandon a set whose buckets look empty, without `forget` | Rejected. A wrong endpoint or bucket alias looks the same. |
| Seal at the first empty slot, and list the loss from memory | Rejected. After a crash, the next repair would find a healthy log. |

The first version reported only that one slot as lost, while the model-run `review_c` test lost 22 parts. The report now says that
the number of later lost slots is unknown.

**Cost.** The repair lists a loss even if there is none, so older operation ids without a receipt stay unresolved. A process that
reads zonal slots also reads `zonal/config`, at most every 30 s. Nodes of 0.3.0 ignore the mark, and cannot read an abandoned set's
empty slots.

**Tests.** `LostQuorumTest` in `tests/node/zonal_test.cc`, and the simulator's `LoseZonalQuorum` scenario.

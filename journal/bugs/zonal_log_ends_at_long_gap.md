# A zonal log ended at a run of over 15 lost segments

**Found by** a model-run review of the fix for [standard logs](known_5_lost_last_segments.md).

**Symptom.** All three buckets lost slots 5 to 58 of 60. The part in the intact last slot was `not_found`, and a second create of its name committed.

**Cause.** Only a listing showed segments beyond the 15 slots that a load reads after the end, and zonal buckets were not listed.

**Fix.** The writer stores its durable position in the mirrors after every eighth segment, beside later writes. A bucket counts for a segment only
if its mirror is at most 15 slots behind (S52). Each refresh reads two mirrors and the 15 slots. So a gap
either starts below a mirrored position, or all later acknowledged segments are among those reads. fsck and the repair use the position too.
It also shows a loss of over 16 last segments, which a standard log cannot.

| Option | Verdict, by argument |
|---|---|
| List the zonal buckets | They cannot start at a key, so each takeover would read tens of pages in sequence. |
| Probe at doubling distances | One segment may follow any gap. |
| Store the position in the head | The update would take longer than 15 zonal segments, and so delay publishes. |

**Cost.** One more GET and PUT in each bucket for eight segments. `deed-load-sim zonal --duration 10` costs $1.36 instead of $1.27 per million
parts, at the same p50 and p99.

**The follower.** In 0.4.0, only a first load and a seal read the 15 slots. A follower of an open log read one, and so missed a gap
within the last 16 slots. Every refresh now reads all 15, beside its read of the head.

The first fix did so in every walk, also in those of takeovers. Each slot costs seven requests. `deed-load-sim zonal` then still moved
tables after its warm-up, and its p99 rose from 33 to 145 ms. Other seeds vary as much without the change, so the cause is not certain.
A takeover uses only a state that ends with a release or a seal, so it polls as before.

**Limits.** Writers of 0.3.0 store no position. The Spin model has one slot and no loss of objects, so it omits the position.

**Tests.** `ZonalGapTest` in `tests/repair/zonal_gap_test.cc`.

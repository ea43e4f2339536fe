# Timestamps are labels

## Problem

Release 0.6.0 promised that a commit time is near the true time, and that times order the changes of a split table. Stored state can prove neither. A pause of a machine with its clocks
[looks like a step of the store's clock](bugs/short_store_clock_step_postdates_commits.md), so each fix of one case broke the other. The attempts cost:

- Each commit in a split table waited 15 ms for skew, and one leader compared the clocks of all others every second.
- Each commit compared two clocks before its acknowledgement, and might wait for a correcting record.
- With every fifth `Date` 5 s ahead, 150 publishes wrote 184 to 188 segments instead of 152, and all ten restores were `expired`.

## Design

One value had three jobs, which need errors in opposite directions. They are now three values.

| Job | Value | Safe error |
|---|---|---|
| What callers see | The commit time: the corrected clock, or the shard's greatest one (S260) | Behind, since one that is ahead cannot be taken back |
| Selecting a state | The later of two clocks, which a later change may lower (S261) | Ahead, which selects an earlier state |
| Ending a TTL | A bound that follows a reply of the store (S143) | Ahead, which ends it later |

Retention keeps using the corrected clock, so a table with a postdated commit time still forgets its removals.

A split table already published a revision every 15 s for readers of the store. Its leaders now keep those in the timeline, and publish one after the last change too (S262). The split itself is the first cut, and costs nothing.
A shard keeps at most 128 cuts, and thins out the older half.

With every fifth `Date` 5 s ahead, the same 150 publishes now write 152 segments, and all five restores of one run succeed. A publish to a split table on a simulated store without latency takes under 10 ms, where the wait alone took 15.

## Options

All were judged by reasoning or in `model/timestamps.pml`. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A lasting lead of the store's clock | Follow it, as 0.6.0 did | Rejected. With times that never decrease, 5 s of a wrong clock would postdate a table for the whole error. |
| | Ignore it once both clocks have agreed | Chosen. A paused machine backdates its commits until its time daemon corrects it. |
| A commit time that is ahead | It stands still until the clock arrives. | Rejected. `If-Modified-Since` would get 304 for every overwrite of that period. |
| | It advances at half the clock's speed. | Chosen. It needs one stored clock reading, and replaces the gateway's query of all shards for a date condition. |
| The time of `--at` | The commit time | Rejected. One slow clock would select a state after the mistake, which four scripts of 0.6.0 forbid. The second value costs one optional field. |
| A state of a split table | Filter by commit times, as Lamport clocks | Rejected. They miss the order that a client creates between two shards (`MUTANT_STATE_FILTERS_BY_TIME`). |
| The start of a TTL | Store it with the part | It ends early after a pause (`MUTANT_TTL_STARTS_AT_BINDING`). |
| | Correct it after a detected pause, as 0.6.0 did | Rejected. It needs the check before the acknowledgement, and a checkpoint or a split before the correction still hides the pause. |
| | The collector's pool clock | Rejected. A leader knows only a lower bound of it, and it stands still without a collector. |
| | Each leader restarts all TTLs. | Rejected. A long TTL would never end. |
| | A second record for every part with a TTL | Chosen. It has no special case. It costs one read and one record for each shard and 250 ms while TTLs are bound, and such a part is written twice. |

A first idea let runs hold pending parts. A run that has one would look overdue until its next compaction, and its successor could find the part only by a scan. So a flush leaves them resident.

The first version let a successor start a pending TTL again. `ttl_does_not_end_without_leader` then failed: its leader is killed just after the commit, and the table has no successor until the write that expects the marker to be gone.
A successor now counts from the `Last-Modified` of the shard's last segment, which needs no detection of a pause either.

## Other features

| Feature | Effect |
|---|---|
| Splits, joins | Their commit time is above that of all their shards, and each shard records it. Pending TTLs are resident, so they move with their flag. `--at` still reaches no earlier generation. |
| Renames, exchanges | Both namespaces get the greater commit time. A moved part keeps its own `commit_time_ms`, since runs pass by reference. The feed and the gateway show the time of the transfer, which never decreases. |
| Drops, undos | The view of a drop has the bounds of S261, and stays exact in a split table. Without that view, its undo is `expired` there. The first version fell back to a cut, and seeds 238 and 1016 showed an undo that succeeded without the newest parts. |
| Views, erasures | None. A cut retains nothing, and expires like the revision of a listing. |
| Backups | A copy in an internal namespace is never pending, since it never expires. |
| Repairs | A repair ends the lineage, so all earlier cuts are `expired`. It keeps the greatest commit time that it can still read. |
| Unloading | A shard with a pending TTL is due for a leader at once. A node that closes logs the starts first. |
| Takeovers | The successor publishes a cut, and starts the pending TTLs. |
| Format 5 | Its disputes, ambiguous ranges and jump records become upper bounds when they are loaded. Its TTLs count as started. Its clock records are ignored, so a split table has no cut from before the upgrade. |

## What remains

A change between a pause of its machine and the store's next reply has a bound from before the pause. A time within that pause then selects a state that includes the change. Only a check before each acknowledgement could tell.

# A commit in one round trip

## Problem

In 0.6.0, each commit and each read proof waited for a read of the head that was sent after the write, or after the reads of the slots. On 300 nodes that cost 34 ms of a median of 138 ms, while the nodes slept 78% of the time.

That later read does two jobs. It stops a restored process from reusing a slot that was collected. It also stops a writer whose PUT has replaced a seal on a store that ignores conditions (S131). The second job needs some
check after the write, but a peer can answer that in a millisecond.

## Options

A prototype had each built option behind a switch. The figures are p50 / p99 in ms of `deed-load-sim healthy`, and the faults are the minimal sets that Spin found. Every design also fails if a restore or a clone meets an unsafe store.

| Design | Publish; resolve | Further faults that lose a commit or give a stale read |
|---|---|---|
| The later read (0.6.0) | 104 / 173; 62 / 118 | None |
| The head beside the write, with limits by the writer's and the store's clock | Not built | Unsafe store + stopped clock. Restore + stopped clock + wrong `Date`. |
| The slots and then the head, both beside the write | 88 / 145; 62 / 116 | Unsafe store. Clone. |
| If-Match on placeholders | Not built; it doubles the PUTs | Unsafe store |
| Tombstones, and the head beside the write | 80 / 142; 40 / 94 | Unsafe store. Clone. |
| A witness alone | Resolve 5 / 78 | Restore. Clone or unsafe store + missed witness. |
| Tombstones, the head beside the write, a witness and the writer's clock | 82 / 144; 42 / 95 | Clone or unsafe store + missed witness + stopped clock |
| **The same with the `Date` check and a minimum deletion delay** | **81 / 139; 42 / 93** | Clone + missed witness + stopped clock + wrong `Date`. Unsafe store + missed witness + stopped clock. |

The tombstones alone cover the fault model. The witness costs about 2 ms, and keeps the defenses of 0.6.0 against the two faults outside it, except for the last cell. `commit-witness = false` restores those too.
`Date` does not help against an unsafe store, since a takeover is shorter than its resolution. A resolve that asks only the witness would make the fifth promise depend on it, and so was rejected.

`model/commit_confirmation.pml` has one scenario for each greatest set of tolerated faults, in which a single defense remains. `SCENARIO_DATE` shows that a clone now needs a wrong store clock, and its two mutants that
this takes both the comparison and the delay.

## What differs from the prototype

| Change | Reason |
|---|---|
| A call states the proposed checkpoint number and `min_epoch`, not the durable position. | A clone that had written as many slots as the other run passed the comparison of positions. Only a checkpoint exposes a slot to deletion, so the witness now mirrors the writer's check of its head. |
| Up to four calls are in flight, instead of one. | The new comparison does not depend on their order, so a conclusion need not wait for the previous round trip. |
| The read of the fence object has the age limit too. | A recent poll of a reopened head could refresh an old read of the fence object. |
| The later read is sent at once if the head's read is too old, or if an earlier call is overdue. It is not sent for a slow read of the head. | The first two would only wait 10 ms in vain. A slow read has its own hedges, and the round of the next segment overtakes it. |
| The revocation runs beside the write of the fence. | It then adds nothing to a takeover. It is repeated if the fenced head names another token. |
| A sealer that misses the witness walks during its 300 ms, and again afterwards. It does not wait if the log has its seal, or if it is the writer. | Otherwise the collector, each command and each shutdown of a whole fleet would wait. |
| The calls are no samples of the link monitor. | They all take one path, and would outweigh the calls that carry payloads. |
| A head that a repair rebuilds names an unknown witness. | The next sealer then waits, and the tail gets tombstones. |
| The sweep counts the tombstones of each pass, and adds them to the keys from which it derives its rate. | They are never deleted, so they would otherwise lengthen the passes. A thousand crashes add about 50 pages to a pass. |

The decision is `src/log/confirmation_tracker.cc`, which performs no I/O and is tested with tables of events.

**The minimum deletion delay** is 3 s: the accepted difference of 1 s between two `Date` headers, and 2 s by which one may lag. It applies to all objects, since nearly every marker has slots. A run with a shorter
retention period sleeps for the rest, so that its callers still find the objects deleted.

**A remaining gap.** On an unsafe store, a sealer's write of the head can replace a checkpoint that has just named another witness. The sealer then revokes the old token. To close that, it would have to create the fence
object before it reads the head, which adds a round trip to every takeover. The manual lists the case.

## Variants of the calls

These are means of seeds 1 to 4 of `deed-load-sim`, as publish p50 / p99 in ms. The last two scenarios are chaotic, and one seed can double their p99.

| Variant | `limited_links` | Its reads of heads; calls, per second | `target_guarded_inserts` | `cpu_shortage` |
|---|---|---|---|---|
| `--commit-witness=false` | 126 / 252 | 463; 0 | 182 / 428 | 168 / 6,811 |
| **Up to four calls in flight** | **101 / 220** | 397; 303 | 163 / 458 | 136 / 4,875 |
| One call in flight | 103 / 221 | 402; 300 | 127 / 258 | 160 / 7,999 |
| No calls while the node's CPU is scarce | 101 / 220 | 397; 303 | 205 / 521 | 136 / 4,875 |

A wrong guess: the first four seeds of `starved_machine` recovered after 6.1 s instead of 4.1 s, and the CPU time of the calls seemed to be the cause. But omitting them while the CPU is scarce changed nothing there, and
a pause after each late reply made one seed never recover. Over eight seeds, a later build had a mean of 4.8 s against 4.7 s for 0.6.0, whose seeds range from 3.25 to 6.5 s. So neither special case was kept.

With `--commit-witness=false`, eight seeds of that scenario gave the same result as 0.6.0, which checks the division of `head_monitor.cc`.

## Seed 4378 of the prototype

That seed failed with "the collector never removes" a blob. Its rounds are so small that each folds only a few checkpoints, and a collector that is behind neither sweeps nor condemns. The check counts 500 such rounds as
progress, and then starts its timeout. With the zonal path of 0.6.0, the backlog of the seed ends after 566 rounds, within that timeout. With the prototype's it takes 709, presumably because the faster log has written more
checkpoints. With a budget of 2,000 rounds, the prototype passes. So the collector was making progress throughout, and the cause is the budget of the check, which was left unchanged.

## A simulated restore with a witness

Each seed of the feature `identity` restores a leader whose head names a witness. Once it has read its open head, the store is replaced by one in which its log was sealed and collected. No clock advances, and the witness keeps
its token, so only the tombstones can stop it. Without them, seed 33 commits a name twice.

## Effect on other features

| Feature | Effect |
|---|---|
| Takeovers | The successor is the witness, and revokes without a message. If the witness is unreachable, the walk ends 300 ms after the fence. |
| Splits, joins, renames, drops, undos, views, unloading | None. They append records and ask for read proofs, whose meaning is unchanged. |
| The feed, listings of old revisions, reads of replaced parts | A tombstone is a seal, which these already read as a missing segment (S29). |
| Erasures | A tombstone has no bytes of its segment. The last deletions wait up to 3 s longer. |
| Backups | They copy parts, not slots. |
| Repairs | `FenceHead` revokes too, also for callers that create no seal through `LogTail`. A tombstone states no position, so it is no evidence for or against the end of a log. |
| Zonal logs | They have no witness. |
| Upgrades | The heads of earlier formats name no witness. |

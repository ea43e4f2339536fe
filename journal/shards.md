# Shards, and transactions across them

## Problem

One leader limited a table. With 30% of the reference load in the shared table, its p99 was 959 ms. A transaction across
namespaces moved them all to one node ([cross-namespace.md](cross-namespace.md)), so tables that exchanged parts shared
one leader's limit, and a rename under faults could take 30 s.

## Choices

The rejected designs below were rejected on paper. Only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a shard? | A namespace with a derived name. Bindings, takeovers, checkpoints, placement and the collector are unchanged. | A shard field in every record and key: the same behavior, with edits in every layer. |
| Where are maps, intents and decisions? | In internal parts of the part table. They get checkpoints, deltas, reference counts, repacking, fsck and salvage without new code. | New lists in the state: each of these would need its own handling. |
| How does a split move data? | As an ordinary transaction across shards. A join is the same code. | Children that share the parent's checkpoint. It would not depend on the size of the table, but the parent's objects would need a new retention rule, and a join another mechanism. The price of the choice is the limit of 200,000 parts. |
| Where are receipts after a split? | Where they were. The id's timestamp selects the generation. | Copying them: a refusal has no name to divide by, and a join must reconcile an abort in one shard with a commit in another. The price is that derived ids stay in the root. |
| Who plans? | The home, on a view with only the locked parts. The planner is unchanged. | Each participant its own share: a rename or a concatenation needs both sides. |
| Deadlock | Release all locks, and wait for the conflicting one first. Bulk tries queue. | Wait-die needs priorities and still aborts; sorted locking costs one round trip per shard. |
| Commit | Two store round trips | Parallel commits would save one, but recovery must then fence every participant. |
| The instant of a listing | Read all positions twice, and wait in between until they are in effect. Leases only help. | Comparing appended with proven positions needs no pause. But a reader of the store can see a record before its leader has the proof, and then publish to another shard, which that rule would miss. It also leaves committed intents inside the cut. |
| Load of a split table | The first shard's, times the count | Reports from all shards: more messages for the same number, unless one name is hot. |

A part's version is reserved at the prepare, since the receipt states it, but the part appears at the resolution. So a
part also has a `bound_index`; without it, a later page of a listing would show a part that the first page lacked.

## What went wrong

- The first cut did not wait for its positions to take effect, so that writes paused for only two network round trips. The
  history checker found a listing that showed a stalled publish but not a later, acknowledged one of another shard, while the
  store still showed the opposite. The model had missed it, because its records take effect at once. The fix costs each listing
  of a split table a pause of one store write.
- A new generation first started above the receipts of the shards that took part. A child that had been retired earlier could
  have a newer receipt, so the start must also be at least that of the previous generation.
- The repacker identified a part by its version index. Staged parts share provisional indexes.
- A reader that met a committed intent first sent the resolution itself. That let a read take a shard over, and a read-only
  node could not read an acknowledged rename after all nodes had crashed. Readers of the store now resolve it in memory.

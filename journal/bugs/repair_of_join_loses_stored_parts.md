# The repair of one segment of a join loses the whole table

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** The segment with the root's resolution of a join was damaged. After the discard, the table had none of its 600 parts, and `.deed-lost` had none either.

**Cause.** A *move* (a split, a join or a transfer) passes runs by reference, so its outcome belongs to several shards. The repair salvaged each shard alone. It gave a damaged shard the newest resolved map, made its stored parts
resident, and left its intent to a leader. That leader aborted the intent if the decision was gone, or applied it to a state that no longer had the runs.

**Fix.** `MoveRepair` decides each move that involves a damaged shard once.

- A decision, a resolution, a map or the time in the properties proves a commit. Without one, the repair seals the log of an intact home, reads again, and aborts the try.
- A damaged shard gets the resolution in its salvage, from its own intent and from the records and runs of its sources, so either may be lost. A damaged home gets its decision back for the intact shards.
- `PartLedger` then checks each part that a salvage or a move shows. It is kept, removed by an intact record, copied into `.deed-lost`, or listed by name if its bytes are gone. A plan that leaves a pending move or a misplaced name fails
  before any change. The shards with losses are stored in one checkpoint, or not at all.
- fsck reports a shard that lacks the newest map and has no intent, as 0.5.0's repair has left them. A discard repairs it.

**The simulator** never damaged a pool while intents were pending. `--damaged-moves` does, and 38 of 400 seeds failed before the fix. The first version failed 4 of 2,600, for three causes and one error of the oracle:

| Cause | Correction |
|---|---|
| An intact compaction after a lost resolution has parts whose shadows only that resolution had passed on. The shadow is resident in the source. | The shadows of the sources remove them. |
| The same, with the shadow in a newer run of the source | The shadows in runs count too. |
| After a lost compaction, the next flush reused a tier number, and the salvage removed the older run of that tier. This needs no move. | Once the runs differ from the leader's, the salvage keeps all, and puts the outputs of compactions below them. |

**Rejected.** Changing intact shards in the repair's memory: a follower that has their old state would continue from it. Leaving an undecided intent pending: its resolution would remove references that other shards inherit.

**Limit.** A resident part is lost if the records of its move are damaged in both its source and its target. The repair lists those slots.

**Cost.** A repair with lost records reads the recent segments twice more, and has the parts of a move's source in memory. It may seal the log of a running leader.

**Test.** `MoveDamageSeedTest` and `MoveDamageTest.ShardWithoutTheNewestMapIsReportedAndRepaired` in `tests/repair/move_damage_test.cc`.

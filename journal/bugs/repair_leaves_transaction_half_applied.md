# A discard leaves a transaction across namespaces half applied

**Found by** damage seeds 505451 and 72028233, and the model-run `repair` test, on 0.3.0.

**How it shows.** A transaction removes a part of one namespace, and puts a new part into another. The store loses the second one's records.
After `deed repair --discard-lost`, neither part exists. The repair lists both namespaces.

**Cause.** Each shard stores only its own share of a transaction.

**Why no complete fix exists.** Whatever the records hold, the repair would have to redo the lost share, or undo the intact one.

- The manifest and the small files of the new part were only in the lost records, so nothing can redo that share.
- The removed part is deleted after the retention period, and damage can be found later than that. Then nothing can undo the other share.
- Where the bytes do remain, as after a recent rename, neither is known to be right. A lost record may have merged the renamed part into another one that survives,
  so binding it again can duplicate rows. An undo would change a healthy namespace, whose later transactions may depend on the removal.

Storing each share in all shards would only make this take one more lost object, at the price of writing every payload several times.

**Partial fix.** A share is in two records, its intent and its resolution. A repair now completes a transaction whose shards each have one of them, and restores a lost decision (`CompleteShares`). So the loss of any one
segment divides no rename. A drop is completed only by a leader, which creates its undo. Copies in all shards would leave the same case for one more lost object, and the script already loses every record of a share.
A removed part whose bytes are deleted is now listed by its name. `tests/repair/lost_share_test.cc` covers both.

**Mitigation (S108).** Such a discard needs `--divide-transactions`, and first copies the removed parts into `.deed-lost`. That changes no table.

- Binding the old manifest would be cheaper, but a round may have condemned its objects, and a delayed DELETE would then destroy a bound part. So the bytes are uploaded again.
- The first version copied only what an intact resolution had removed. A new simulator scenario lost the part in 7 of 470 seeds. Four passed once the parts of decided,
  unresolved intents were copied. The other three passed once the partner links identified a share that no remaining record names.
- A check in the damage scenario was tried first, but none of 1,500 seeds reached a copy, since it damages only one object.

## The undo

The repair now moves those copies back if it can prove that this duplicates no row (`ListUndoableTries`, `UndoTries`). [The manual](../../docs/cli.md#divided-transactions) lists the conditions.

| Question | Evidence |
|---|---|
| Is the other share really lost, and not in a checkpoint? | The damaged shard's partner link from before its first lost record is older than the transaction. |
| Has a remaining part of that shard got the rows? | A merge binds its output before it removes its sources. So either an intact record removes a part of the lost range, or the output lies between two losses. Both prevent the undo. |
| Has a lost record moved the rows elsewhere? | That would be another divided transaction, with a share that binds a part. The partner numbers show that the repair has seen all of them. |
| Has a clone or a snapshot copied the rows? | [No later record binds their extents, and the table has no later part.](repair_undo_binds_part_beside_its_clone.md) |
| Is the name still free in the intact table? | The undo is a transaction with the drop fence of a restore (S101). |

The undo follows the discard, since the lost objects can be restored until then. A repair that crashes between the two leaves the copies.

## What stays open

A lost share that has only removed parts [is repeated](repair_leaves_moved_part_in_both_namespaces.md). One that has bound a part is not.

No record format covers the rest. Let a transaction remove part *a* of one table, and bind *b* in another. Let the retention period pass, so that *a* and all records of the transaction are deleted, and let the store then lose the
checkpoint that has *b*. No object then has the manifest of *a* or of *b*, so neither direction is possible. Further copies of the checkpoint only raise the number of objects that must be lost.

**Tests.** The script, `DiscardTest.UndoesARenameThatItsTargetHasLost` and `DiscardUndoTest.UndoesNoRenameOnWhichALaterChangeDepends`. The other cases of `DiscardTest` cover the copies.

# An update of over 10,000 changes removed a part of another writer

**Found by** the model-run `backup` test, on 0.3.0, as the case that [the first fix](backup_overwrites_foreign_part.md) left.

**How it showed.** A client published a part into the destination between the run's last listing and its switch. The run exited with 0, and
the part was gone.

**Cause.** The switch drops the namespace and fills it by a snapshot, and a drop had no condition.

**Fix.** A drop takes `if_owner_prefix`, which the planner checks under the drop's own lock, in all shards. The switch and its stored copy pass the
owner prefix of backups. Two designs without a new field were rejected. An undoable drop keeps every replaced table for a day, and hides the
part until someone restores it. A snapshot of the replaced state gives each part a new owner, so a later run cannot tell which was foreign.

The test showed a second case. The next state starts as a snapshot of the namespace, which adopts a foreign part. If the operator then removed that part, as
the error advises, the recovery brought it back as the backup's own. So the run now verifies that snapshot against its plan.

**Cost.** Two more listings of a replaced namespace. One optional field in the API and the peer protocol. A conditional drop across leaders reads the names of the namespace. A leader of 0.3.0 in the
*destination* [rejects such a drop](older_leader_ignores_owner_condition.md).

**Test.** `test_replacement_of_a_namespace_is_refused_by_a_foreign_part` in `tests/e2e/test_backup.py`, and
`ShardTest.ADropWithAnOwnerPrefixIsRefusedByAPartOfAnotherOwner`. The race itself is `tests/reproductions/backup_drops_foreign_part_in_large_update.py`.

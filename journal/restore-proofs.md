# The proofs of a restore

## The problem

A restore must not bind a part beside its merged form. [The previous check](bugs/restore_misses_merge_of_two_transactions.md) asked for a proof only in some restores, and took the absence of a record in `.deed-restore` for
evidence. Model-run tests found five more cases of duplicate rows within an hour. Each came from one of these:

| Assumption | Why it was wrong |
|---|---|
| Without `keep_existing`, or in another table, no proof is needed. | A part may be merged while the restore runs, and a snapshot or a restored copy has the same rows. |
| No record means no restore. | The records may be freed, and they belong to a name. |
| A restore that began before a drop is irrelevant to its undo. | It may bind its parts afterwards. |
| A view without `binds_names` bound none. | Earlier versions did not store that flag. |

## The design

Every absent name needs one of the two proofs of S175, in every target. The proof of an undo uses only what the table itself stores:

- Each shard has the position of the latest restore that has bound a part without that proof, and of the latest one of another state than that. Two entries suffice, since an undo asks only for states other than its own.
  A snapshot, and any other copy that states sequences, counts as the restore of an unknown state.
- The properties have the table's last eight names, each with its range of indexes. A transfer moves them with the parts, so they show whether the target is the table of the drop, and whose shards to ask.

A shard reports a pending intent as a restore after all its positions, since its decision may be visible in the records already. The records still order concurrent restores. This replaced the demotion of superseded undos, and
the search of all records after a transfer.

## Rejected options

| Option | Why not |
|---|---|
| The position of each run's latest check, in its record | It is lost with the records. |
| Key the records by an id of the table | The key of a request must stay with the name, or a retry after an exchange would restart the restore. |
| One value in the properties, which each restore replaces | It needs a lock on all shards, and properties without a version. |
| Compare the times of the drops of `.deed-restore` | It depends on clocks. |

## Costs and limits

A restore from another table beside other parts needs `restart`. An undo reads the target's properties and history once more for each load of the record. After a transfer, a restore into the next table of a former name also
prevents an undo. Freeing the records [ends the proof](bugs/undo_is_repeated_after_its_record_is_freed.md) of each drop that a restore has followed. S175 has no Spin model; `RestoreRowsTest` checks it with random concurrent operations. That test at once found a snapshot that committed between the check of an empty target and the first transaction,
so the fence of a transaction now covers the restore history too.

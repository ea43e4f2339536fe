# The repair's undo binds a part beside its clone

**Found by** the model-run tester `core_fixes`. It is a regression of [the undo](repair_leaves_transaction_half_applied.md#the-undo), which no release has.

**How it showed.** A part was renamed from `events` to `staging`, cloned back under another name, and removed from `staging`. The store lost the records of `staging` for the rename and the removal.
`deed repair --discard-lost --divide-transactions` moved the part back, so `events` had its rows twice.

**Cause.** The undo looked for dependent records only in the damaged namespace and along its partner links. A clone and a snapshot log nothing in their source, and get no link there.
Renames and concatenations remove their sources, so they were seen.

**Fix.** `UndoTries` leaves the copies in `.deed-lost` in two more cases.

| Case | What it covers |
|---|---|
| A later record of any namespace binds an extent of the removed part. | Clones, also with changed files, snapshots, and copies of a concatenation |
| The table has a later part, or is split. | The clone of a merge's output, whose extents are new, and a clone whose record is collected |

A comparison of manifest ids with the live parts, as proposed, would miss a clone that has been merged since.

**Cost.** A table that has got parts since the move needs the operator's decision, as in 0.5.0. So does a part with a file that a later part has too. An undo reads the logs once more, and scans the table.

**Limit.** If a lost record merged the part, and the output was cloned into a third namespace, nothing relates that clone to the part. The table then has the rows once, and the third namespace has them too, as after any lost removal.

**Tests.** The script, and `DiscardUndoTest.UndoesNoRenameWhosePartHasASurvivingCopy`.

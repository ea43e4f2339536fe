# After a discarding repair, an undo bound parts beside their merged form

**Found by** the model-run tester `operator_tools`.

**Symptom.** A drop was undone, two of its parts were merged, and the segment of the undo was lost. After `deed repair --discard-lost`, a repetition of the undo bound those two parts beside the merged one.

**Cause.** The proof of an undo (S175) needs the complete restore history of the table. `InvalidateHistory` ended the revisions and the receipts, but not that history.

**Fix.** A discard enters the restore of an unknown state into it. The undo of an earlier drop beside other parts then needs `--restart`, which is its cost.

**Tests.** `LostRestoreTest.UndoIsNotRepeatedBesideAMergeOfItsLostParts`, which fails without the fix.

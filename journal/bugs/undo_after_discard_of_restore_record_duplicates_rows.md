# An undo duplicated rows after a repair had discarded records of `.deed-restore`

**Found by** the model-run tester `operator_commands`.

**How it showed.** The run that had undone one prefix was discarded. The undo of the whole drop then bound its parts beside their merged form, in a table that had no damage.

**Cause.** The discard kept the record's id and its earlier runs, so both proofs of S175 trusted a record that had lost progress.

**Fix (S175).** The names of a record contain the positions of the discards in `.deed-restore`, which its restore history has. After a discard, all earlier records therefore count as freed.

**Cost, by reasoning.** Each load of a record reads that history, in parallel. After such a repair, a split or a join of `.deed-restore` frees the records again. Their parts stay stored until that namespace is dropped.

**Test.** `LostRestoreTest.UndoIsNotRepeatedBesideAMergeAfterTheLossOfItsRecord`.

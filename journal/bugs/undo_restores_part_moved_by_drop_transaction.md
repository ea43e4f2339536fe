# The undo of a drop also bound a part that its transaction had moved

**Found by** the model-run tester `final_core`. Version 0.5.0 has it too.

**How it showed.** One transaction renamed a part into another table, and dropped the rest of its partition. The part then returned under another name. The undo bound it a second time, without `restart`.

**Cause.** The view of a drop is the state before its whole transaction. The second proof of S175 checked only that the transaction had bound no name in the same table.

**Fix (S175).** A drop gives no such proof if its transaction also renames, concatenates or removes a name with its prefix (`UnbindsNameBesideDrop`). With two phases, the intents carry that flag.

**Cost.** Beside other parts, the undo of such a drop needs `--restart`, also if the transaction has only removed that part.

**Tests.** The script, and `SplitRestoreTest.ADropBesideTheMoveOfOneOfItsPartsIsNotUndoneBesideNewParts`, before and after a split.

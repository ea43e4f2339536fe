# The undo of the drop of a prefix brought back merged parts outside it

**Found by** a model-run test of the new restores. Version 0.4.0 has it too.

**How it showed.** A program dropped one partition, and a writer merged two parts of another. The manual's command, which had no `--prefix`, then bound the sources of that merge again.

**Cause.** For `gc-retention`, the state before the drop is available for all names, and `keep_existing` binds every one that is absent.

**Fix.** Such a restore into the same namespace fails, and names a dropped prefix. Restricting it silently was rejected, because it would report a state that it has not restored.

**Cost.** A caller that means to add that whole state to the table must select it by a time or a revision.

**Test.** `RestoreTest.UndoOfTheDropOfAPrefixNeedsThatPrefix`.

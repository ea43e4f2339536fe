# The undo of a deletion brought back what its transaction had dropped permanently

**Found by** a model-run test of the open leads.

**How it showed.** One transaction dropped a prefix permanently, and deleted the table. The bytes stayed for the undo period, and the undo bound the parts again.

**Cause.** The view of a drop has the whole state of its prefix before the transaction. A single record had the same fault.

**Fix.** `ResolveOverlappingDrops` runs when an operation is encoded. A drop within the prefix of a permanent one becomes permanent, as the deletions of a backup do. A permanent drop within the wider
prefix of a plain one is `invalid_argument`, and the message names the remedy.

**Rejected.** A view without the permanently dropped prefix would also answer the ordinary listings of that revision, which would then lack parts.

**Cost.** That combination now takes two transactions.

**Test.** `PendingDropTest.NoUndoIncludesThePartsOfAPermanentDrop`, which failed before the fix.

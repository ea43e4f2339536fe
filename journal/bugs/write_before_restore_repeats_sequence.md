# A write just before the first transaction of a copy repeated a sequence

**Found by** the model-run work on [copies_repeat_sequences](copies_repeat_sequences.md).

**How it showed.** A part was inserted into an empty target while a restore copied the bytes of its first part. Both got the sequence 1. An import had the same gap.

**Cause.** A copy checked its target first, but only its first transaction that bound a name raised the target's index above its sequences.

**Fix (S151).** A copy commits a *reservation* before the check that counts. That transaction changes no part, and raises the index of all shards. It locks all names, so it follows each intent that already has a lower index.
A restore without `restart` and an import check the target before it too, so one that this check refuses, or that has nothing to bind, changes nothing. A new offset is now above the target's index, and not only above its parts.

An import of a share whose other indexes are on other disks had compared nothing. It now compares its own share.

**Rejected.** Refusing the first transaction if the target has changed since the check: a steady writer starves the copy, unless it then adds an offset, which would change the sequences of most restores beside a writer.

**Cost, by reasoning.** One more transaction and one more listing of the target for each import of an export, and for each restore into another namespace except an undo. The target's writers wait for that transaction.
A copy that fails after it leaves an empty namespace in the listing.

**Later fix.** Two copies could [reserve the same sequences](concurrent_imports_repeat_sequences.md).

**Tests.** `RestoredSequenceTest.AWriteAtTheStartOfARestoreRepeatsNoSequence`, `test_import_reserves_its_sequences_before_its_first_part` and `test_shares_on_separate_disks_repeat_no_sequence`.

# The import of shares on separate disks repeated sequences

**Found by** the model-run tester `operator_commands`.

**How it showed.** Two shares, each with only its own index, were imported into a table with other parts. Both exited with 0, and sequences occurred twice.

**Cause.** The comparison needed all indexes, and ignored the error for a missing one.

**Fix (S151).** Such a share compares its own parts. It reserves the sequences up to the next multiple of 2^32, since it cannot read the greatest one of the export.
A share that chooses an offset stores it in an import marker of the export, from which the others read it.

**Later fix.** The first share now [decides for all](separate_share_without_collision_gets_no_offset.md).

**Test.** `test_shares_on_separate_disks_add_one_offset`.

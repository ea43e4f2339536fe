# Concurrent imports of two tables gave the shares of one export different offsets

**Found by** the model-run tester `copy_duckdb_fixes`, in the fix of [concurrent_imports_repeat_sequences](concurrent_imports_repeat_sequences.md).

**How it showed.** Two exports with two shares each started within 1.5 s. No sequence repeated, but in 3 of 16 tables the parts of one export changed their order. A rename or an exchange between two shares on separate disks did the same.

**Cause.** Each run could replace the offset of its source. One share had its final offset, and the other saw a claim that was about to move away, and moved too. The stored offset also stayed with the name of the target.

**Fix (S151).** The offset of an exported table is a numbered *decision*, which one conditional transaction stores before the first put. It covers the sequences up to the greatest of its export. A run replaces the offset only if all its absent parts follow those.
Otherwise it waits for an overlapping claim to go, and fails after `--timeout`, or at once for a repeated sequence. `--allow-reorder` overrides that. A decision names its table, so a run also finds it under the target's former names.

**Rejected.** Keeping a claim until all shares have finished, which no share can tell. If another table takes the range between two shares, the second share fails.

**Cost, by reasoning.** One more transaction and two markers for each export with new sequences. Later exports of the table add the same offset until the target is dropped.

**Tests.** `ImportTest.AClaimDoesNotChangeADecidedOffset`, `test_claim_of_another_table_does_not_move_a_later_share`, `test_offset_follows_a_transferred_table` and `copy_offsets.pml`.

# Concurrent copies from different tables repeated sequences

**Found by** the model-run work on [write_before_restore_repeats_sequence](write_before_restore_repeats_sequence.md).

**How it showed.** The exports of two tables were imported into one table at the same time, and two parts got the sequence 1. Two restores with `restart` did the same.

**Cause.** A copy compared its sequences with the parts of the target, and not with those that another copy had yet to bind.

**Fix (S151).** An import stores a *claim* of its range as an import marker before its last comparison, and removes it at its end. It adds an offset if the claim for another table overlaps. An export now has the id of its pool, so that equal names in two pools differ.
For a restart, the unfinished runs are the claims. Its first transaction requires the unstarted restarts of other tables, and it compares again once one of them has started.

**Rejected.** Permanent claims: a partition that is imported back into a table would get an offset because of that table's first import. Refusing each transaction after one of another copy: the slower copy starves.

**Cost, by reasoning.** Two more transactions for each import of an export. The claim of an interrupted import gives the exports of other tables an offset until it is repeated, or the table is dropped.

**Later fixes.** [An import and a restart](import_during_restart_repeats_sequence.md) did not see each other, and [shares could get different offsets](concurrent_imports_give_shares_other_offsets.md).

**Tests.** `test_concurrent_imports_repeat_no_sequence` and `RestoredSequenceTest.ConcurrentRestartsOfTwoTablesRepeatNoSequence`.

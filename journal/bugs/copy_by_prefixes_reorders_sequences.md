# A copy by prefixes gave only some of them an offset

**Found by** the model-run tester `operator_commands`.

**How it showed.** The first prefix of an import or a restart repeated no sequence. The second did, and its older parts were lifted above the first.

**Cause.** Each run compared only its own prefix with the target.

**Fix (S151).** A run also compares the other prefixes, but only with the sequences that the target has assigned itself.

**Rejected.** Comparing them with all sequences: one partition that is copied back into its table would get an offset, because the merges of the others state the sequences of their sources.

**Cost, by reasoning.** The restart of a prefix of another table lists the whole state, unless the target is empty.

**Later fix.** The prefixes [could still get different offsets](later_prefix_gets_other_sequence_offset.md) if the colliding parts of the target were copies themselves, or if each prefix had its own export.

**Tests.** `test_imports_of_all_prefixes_add_one_offset`, `test_import_of_a_prefix_ignores_the_merges_of_other_prefixes` and `TheRestartsOfAllPrefixesAddOneOffsetBesideAWriter`.

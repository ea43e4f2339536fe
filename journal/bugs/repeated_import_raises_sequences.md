# A repeated import raised the sequences of its remaining parts

**Found by** a model-run review of the fix of [import_beside_parts_repeats_sequences](import_beside_parts_repeats_sequences.md), which had caused it.

**How it showed.** A merge stated the sequence of an imported part. The repetition of the import gave a remaining part 8589934622 instead of 30, above a later insert with 34.

**Cause.** The comparison counted each absent name as pending, also one that its import marker skips. The merged part then looked like a collision. An offset was also forgotten once merges had replaced all parts that had it.

**Fix (S151).** The comparison lists the import markers, and omits the names that the run will skip. A further marker has the [offset of the export](recovered_import_forgets_sequence_offset.md), unless that is 0.

**Cost, by reasoning.** The import of an export into a table with parts lists that table's markers.

**Test.** `test_import_continues_after_a_merge`.

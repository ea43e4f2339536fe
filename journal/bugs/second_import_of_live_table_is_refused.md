# The second import of a live table was refused after a merge of the source

**Found by** the model-run tester `copy_offset_fixes`. Version 0.5.0 does not have it.

**How it showed.** The source merged two parts between two exports, and the output stated the sequence of one. `deed import --overwrite` of the second export failed, and `--allow-reorder` put the output after newer parts.

**Cause.** The comparison took each stored part that the export lacks for one of another origin.

**Fix (S151).** With `--overwrite`, it ignores a part that has a marker and a stated sequence in the range of this table's decision. That requires that no `--first-import` has marked other parts, and that no other source has a decision in the range. The export must also have a part in common with the target.

**Limit.** In the other cases the run still fails, and its error says to remove the dropped parts first.

**Tests.** The script, and `test_overwriting_import_repeats_no_sequence_of_another_origin` for the refusals that remain.

# `--first-import` after a rename made a repeated import bring back merged parts

**Found by** the model-run tester test-restores.

**How it showed.** A source was imported, its table was renamed, and a second source was imported with `--first-import`. After a merge, the repetition of the first import duplicated rows.

**Cause.** The run declared the markers complete for the table, but marked only the names that it visited.

**Fix.** Before that declaration, it marks every part of the table.

**Test.** `test_first_import_after_a_rename_marks_the_parts_of_other_sources`.

# `--first-import` duplicated the rows of an import with `--if-removed import`

**Found by** the model-run tester `final_operator`.

**How it showed.** A table with parts and no table marker got an import with `--if-removed import`. After a merge, a repetition with `--first-import` bound the merged parts again, in a case that the manual called safe.

**Cause.** A run without a complete record wrote no markers, because any marker once meant a complete record. Only the table marker does now.

**Fix (S104).** Each put has its marker. The manual and the error name such imports of earlier releases as unsafe for `--first-import`.

**Test.** `test_forced_import_marks_its_parts`.

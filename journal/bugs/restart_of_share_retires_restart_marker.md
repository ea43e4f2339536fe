# A share's restart retired the restart marker of another share

**Found by** the model-run tester `copy_duckdb_fixes`, in the fix of [import_restart_fails_for_separate_shares](import_restart_fails_for_separate_shares.md).

**How it showed.** Three shares on separate disks had `--restart --if-removed skip`. In 4 of 30 tables, the third imported nothing and exited with 0.

**Cause.** The second share retired the restart marker like any other, and stored it again only if the table was still empty afterwards.

**Fix (S104).** A share stores that marker before it retires the others, and never retires the one of its own export. Beside it, the markers of the offset stay too, and no restart retires a claim.

**Cost.** A further restart of the same divided export keeps its offset.

**Test.** `test_later_restart_of_a_share_keeps_the_markers_of_the_first`.

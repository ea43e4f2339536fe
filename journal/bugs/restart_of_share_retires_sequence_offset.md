# A share's restart retired the sequence offset of another share

**Found by** the model-run tester `copy_duckdb_fixes`, in the fix of [separate_share_without_collision_gets_no_offset](separate_share_without_collision_gets_no_offset.md).

**How it showed.** Two shares on separate disks restarted into an empty table at about the same time. In 9 of 30 tables they got different offsets.

**Cause.** The second share retired the marker of the offset that the first had just stored.

**Fix (S151).** That marker stays beside the export's [restart marker](restart_of_share_retires_restart_marker.md), which a share now also stores if the table has no markers.

**What remains.** The marker stays with the name of the namespace. The tester saw different offsets, once each, after a rename and after an exchange between two shares.

**Test.** `test_later_restart_of_a_share_keeps_the_markers_of_the_first`.

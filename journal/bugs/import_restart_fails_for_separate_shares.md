# `--restart` failed for the shares of an export on separate disks

**Found by** the model-run tester `operator_commands`. Release 0.5.0 is alike.

**How it showed.** Each share exited with 2 and "the export is unfinished".

**Cause.** A restart forgets the markers of all shares, and needed all indexes for their names.

**Fix (S104).** Such a share forgets its own names, retires the other markers, and stores a marker of the export's restart. While that one exists, the runs of this export import the names with retired markers. The restart of another source retires it too.

**Cost.** An export of 0.3 has no id, so its further shares need `--if-removed import-once`.

**Test.** `test_shares_on_separate_disks_restart`.

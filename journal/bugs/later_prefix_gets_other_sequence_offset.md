# A later prefix of a copy got another sequence offset

**Found by** the model-run work on [copy_by_prefixes_reorders_sequences](copy_by_prefixes_reorders_sequences.md), which fixes the usual case.

**How it showed.** Two prefixes had an export each, and only the second repeated a sequence of the target. It got an offset, and so followed all parts of the first. If only the first needed an offset, the second got none.

**Cause.** Each export had its own offset, and a run could replace it. The first run cannot foresee the second: if none follows, it must keep its sequences, so that one partition can come back from the export of a backup.

**Fix (S151).** All exports of a table share one [decision](concurrent_imports_give_shares_other_offsets.md), so the second import fails before it binds a part, and names `--allow-reorder`. A restore with `restart` fails if a new offset would lift a part above the later ones that an earlier restart of its state has bound under another prefix.
The exports and states of the target's own namespace are exempt, since their offset reorders them against the target's parts in any case.

**Cost.** `--if-removed import` also needs `--allow-reorder` beside a merge that has stated the sequence of its source. So does the second of two exports of 0.5.0 from two pools with one namespace name, if it needs an offset.

**Tests.** `test_later_prefix_is_not_reordered`, `test_later_export_adds_the_offset_of_its_table`, `test_export_with_only_later_parts_gets_a_new_offset` and `RestoredSequenceTest.TheRestartOfALaterPrefixKeepsTheOrderOrFails`. The script accepts the refusal, and checks both ways out.

# An import brings back merged parts that 0.3.0 imported

**Found by** the model-run `test_operator` test of 2027-01-09, on commit 5481c55.

**How it shows.** Version 0.3.0 imports a table, a merge replaces some parts, and 0.4 repeats the import. It exits with 0, and the table has both the merge's
output and its sources. Version 0.3.0 does the same, as its manual says.

**Cause.** That version wrote no markers, so `PartImporter::ImportPart` takes the absent names for new ones.

**A wrong guess.** Release 0.4.0 called this unfixable, because the pool cannot tell a merged name from a new one. That is true, but the import can refuse.

**Fix.** In a namespace that has parts and no marker, an absent name fails (S104). Such a run writes no marker for the present parts either.

| Option | Result |
|---|---|
| Refuse, but mark the present parts as before | The second run finds markers, trusts them, and imports the merged parts. The model and the mutant `import_starts_partial_record` show it. |
| Let only `--if-removed import` override the refusal | A first import into a table in use would need that option. Repeating the same command after a kill would then bring back the parts that were merged meanwhile. |
| A flag of its own, `--first-import` (chosen) | It only starts the record, so the command is safe to repeat. `--if-removed import` imports too, but starts no record. |

**Cost.** The first import into a namespace with parts needs the flag. An import of 0.3.0 whose parts have all left the namespace still looks like no import.

**Test.** `test_namespace_without_markers_gets_no_absent_part` in `tests/e2e/test_import.py`, the simulator's backup scenario, and the script of this name.

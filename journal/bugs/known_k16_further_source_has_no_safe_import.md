# After a drop, a further source has no import that is safe to repeat

**Found by** the model-run tester backups.

**How it showed.** After a drop, the second source of a table needed `--if-removed import`, whose repetition bound merged parts again.

**Cause.** Nothing told a marker from before the drop from a later one.

**Fix.** `--restart` retires the markers of other sources, and `--if-removed import-once` imports only the names with such a marker. The script now tries that option before the unsafe one.

**Rejected.** Letting `--restart` forget retired markers beside other parts: the first source may have the merged forms of the second (`test_restart_forgets_only_the_names_of_its_source`).

**Cost.** One more lookup for each absent name.

**Test.** `test_further_source_is_imported_once_after_a_drop`.

# A running import did not notice the undo of a drop

**Found by** the model-run tester `import_fixes`.

**How it showed.** A drop was undone while `deed import --restart` uploaded its first parts. Both commands exited with 0, and the sources were bound beside their merged form.

**Cause.** The name of the table marker counts an undo, but the fence of each put did not, since an undo stores no state digest. So nothing made the import read its table again.

**Fix (S104).** The fence of an import is also violated by any later transaction with a restore record. The message that suggests `--first-import` now names the cases in which markers were discarded.

**Cost.** The undo of a drop of any prefix ends a running import into that table. An undo that follows the import's first parts still brings back all dropped parts, as documented.

**Test.** `test_running_import_notices_the_undo_of_a_drop`.

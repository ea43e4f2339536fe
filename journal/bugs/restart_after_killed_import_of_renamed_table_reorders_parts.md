# A restart gave an offset to the rest of a killed import of a renamed table

**Found by** a model-run tester of the fixes of imports and restarts. It was a regression of 41bf1eb5.

**How it showed.** Only the remaining parts got an offset, with exit code 0.

**Cause.** The import's claim counted as another table's if the source had ever been transferred or refilled.

**Fix.** That of [own_import_after_unfinished_undo_reorders_parts](own_import_after_unfinished_undo_reorders_parts.md).

**Tests.** The script.

# An import of a table's own export gave an offset to the rest of an unfinished undo

**Found by** a model-run tester of the fixes of imports and restarts. It was a regression of 41bf1eb5.

**How it showed.** Only the remaining parts got an offset, with exit code 0.

**Cause.** The drop and the undo made the source count as refilled, so the undo's range counted as another table's.

**Fix.** The range of a copy from the same source name does not count if the target has a part of this copy's source, with its name and sequence (S151).

**Tests.** The script.

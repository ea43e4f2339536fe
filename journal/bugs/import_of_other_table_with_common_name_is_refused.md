# The import of another table is refused if both have a part of one name and sequence

**Found by** a model-run tester of the fixes of imports and restarts. It is a regression of bcdb998a.

**How it showed.** The second import needed an offset, and failed. `--allow-reorder` completes it.

**Cause.** The common part counts as one that an earlier copy of this table has bound with a lower offset.

**Status.** Open. That rule is the fix of [import_after_unfinished_restart_reorders_parts](import_after_unfinished_restart_reorders_parts.md), which gave a wrong order without an error.

**Tests.** The script, as an expected failure.

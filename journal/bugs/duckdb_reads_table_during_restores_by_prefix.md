# DuckDB reads a table during restores by prefix

**Open.** No fix has been attempted. The script of this name is an expected failure.

**Found by** the model-run tester `first_fixes`.

**How it shows.** Once the restore of the prefix `table/` has finished, a count succeeds without the rows of the other prefixes.

**Cause.** Only within one call does the identity part follow the data parts. An import by prefix is the same.

**Proposed fix.** Bind an identity part only if the target has, or has had, all other names of the state.

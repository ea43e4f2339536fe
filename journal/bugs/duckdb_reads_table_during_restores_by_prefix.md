# DuckDB read a table during restores by prefix

**Found by** the model-run tester `first_fixes`.

**How it showed.** Once the restore of the prefix `table/` had finished, a count succeeded without the rows of the other prefixes.

**Cause.** Only within one call did the identity part follow the data parts. An import by prefix was the same.

**Fix.** A restore or an import with a prefix binds an identity part only if the target has all parts of the source under `data/`. DuckDB removes none while that part is absent.
An import also refuses it if it cannot read all names: from the export of a prefix, or without the indexes of other shares. A prefix that is the whole name of the part binds it in any case.

**Cost.** The call for `table/` fails if it finishes first, and must be repeated. It lists `data/` in the source and the target.

**Tests.** `test_identity_part_follows_all_prefixes` and `test_identity_part_of_an_exported_prefix_needs_its_name`.

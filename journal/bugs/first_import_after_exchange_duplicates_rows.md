# `--first-import` duplicates rows in a table that has returned after a restart

**Open. Found by** the model-run tester `copy_duckdb_fixes`. The script of this name is an expected failure.

**How it shows.** An imported and merged table is renamed, an import with `--restart` runs under its former name, and an exchange brings it back. An import with `--first-import` then binds the sources beside their merged form.

**Cause.** The restart has removed their markers. Without the option, the import refuses, and its message says that the option is wrong after such a restart. The manual's list lacked this case, and now has it.

**Not attempted.** Markers stay with the name, so a real fix must move them with their table. Keeping them as retired ones would make `--if-removed skip` omit the names that the restarted import has yet to bind.

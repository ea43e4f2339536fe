# Two DuckDB tables of 0.5.0 that an undo has mixed are read as one

**Open. Found by** the model-run work on [duckdb_legacy_restore_is_unreadable](duckdb_legacy_restore_is_unreadable.md). The script of this name is an expected failure. Tables that the extension of 0.5.0 wrote show the same result.

**How it shows.** The dropped table had exchanged the names of two columns. After the undo into a new table, their values are exchanged.

**Why no reader can be right.** In 0.5.0, a rename changes only the properties, which the undo does not bring back. So the histories with and without the renames leave the same files, attributes and properties, but need different answers.

**Failed attempt.** Refusing each such mix made the tables with equal definitions unreadable after the upgrade, which is the bug above.

**Not attempted.** A restore of 0.6 sees both definitions, and could mark the identity part if they differ. That would not help the tables that 0.5.0 has mixed.

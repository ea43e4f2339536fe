# A join after the upgrade hid parts of a table that 0.4.0 had split during a purge

**Found by** a model-run test of the open leads.

**How it showed.** 0.4.0 split a table during a purge, and the pool was upgraded before that purge ended. After the undo of the drop and a join, up to 1,640 parts got 404.

**Cause and fix.** The first flush after the upgrade stored dropped parts whose names belonged to other shards. Such a shard now purges before it flushes or moves (`HasDropBeforeMove`).
See [join_after_purge_loses_restored_parts](join_after_purge_loses_restored_parts.md) for the rest, and for the tests.

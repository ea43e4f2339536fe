# The drop of a large table blocks a backup that has a small node

**Open.** **Found by** the model-run tester `late_fixes`.

**Symptom.** A node with a `memory-limit` of 256 MiB leads the backup, and the source drops 6,000 parts with 12 KB of attributes each. Every later run and `deed recover` fail, and a part that was moved in the same update is in no table.

**Cause.** A gap in [the division of a switch](backup_update_is_refused_for_memory.md). An empty result becomes a drop with `if_owner_prefix`, which must load all parts, and has no fallback.

**Untried fix.** An exchange with an empty namespace. The stored transactions remain, so a larger limit should complete the update.

**Test.** The script is expected to fail.

# An import during a restore with `restart` repeats a sequence

**Open. Found by** the model-run work on [concurrent_imports_repeat_sequences](concurrent_imports_repeat_sequences.md). The script of this name is an expected failure.

**How it shows.** An export is imported while a restore with `restart` of another table copies its first part. Both parts get the sequence 1.

**Cause.** The claims of imports are in their markers, and those of restores in `.deed-restore`. Neither reads the other's. A restore's transaction ends a running import, but an import that finishes between two of them is not noticed.

**Not attempted.** An import could read the unfinished restarts, and a restart could store its range before it copies. Refusing a restart after each entry in the target's restore history would starve it beside merges that state sequences.

# A restart bound nothing while the restore of another prefix ran

**Found by** the model-run tester `copy_offset_fixes`. It was a regression of d02f641e.

**How it showed.** The second of two undos of disjoint prefixes with `restart` failed at its timeout.

**Cause and fix.** Those of [restart_starves_beside_stated_sequences](restart_starves_beside_stated_sequences.md). Each transaction of the other restore entered the restore history.

**Limit.** A restart without an offset still waits for a running restore without `restart`, unless both copy the target's own states.

**Tests.** The script, and the unit test of that bug.

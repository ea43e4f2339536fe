# A leader aborted in a compaction that began during the resolution of a split

**Found by** the simulator, in seed 303, before the release.

**How it showed.** The leader's own record failed to apply, with `invariant violated: state_.Apply(change, slot).ok()`. Nothing was stored.

**Cause.** A large record is appended in steps. Its first raises the inheritance index, and its last edits the runs. A compaction that began in between had the new index and the old runs, so it passed the check of S115.
This follows from reading the code, and from the effect of the fix on that seed.

**Fix.** No compaction starts while a large record is being appended. Flushes already waited.

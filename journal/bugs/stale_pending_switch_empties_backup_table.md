# The recovery emptied a table of a complete backup after a run of 0.3.0

**Found by** the model-run test of the backup and gateway fixes, 2027-01-08.

**How it showed.** An update was killed between its switches, and a run of 0.3.0 then completed the backup. The recovery committed the old stored switch, which dropped a table
and replaced it with a snapshot of an empty namespace.

**Cause.** A stored switch required only `pending-enabled`, which 0.3.0 ignores. Nothing tied it to the state that it was planned for.

**Fix.** It now has a `require` for each thing that 0.3.0 can change: the version record of each namespace, which a switch replaces; one part of the assembled state, which
an assembly drops first; and a part under `staged/`, which a completed run drops. So it is also refused after a killed run of 0.3.0. The claim would be a simpler guard,
but a run that fails before it changes anything replaces that too, and the update could then not be completed.

**Cost.** An update of several transactions lists the version records twice and each assembled state once, and stores an empty record for each new namespace.
A run of 0.3.0 that is killed or has a `--prefix` can leave an interrupted update divided until the next full run; that release never completed one.

**Removed in 0.5.0.** Format 4 keeps the commands of 0.3.0 out of both pools. So the fix, its tests and its script were deleted.

# A backup failed after 0.3.0 had copied the markers of an import

**Found by** the model-run `review_f` test of 2027-01-08, on commit 2a781f3.

**How it showed.** Each run copied nothing, and reported that the source does not list the namespace `~deed-import`.

**Cause.** The backup excludes the markers from the source's views, but its check for missing namespaces did not exclude them
from the destination's listing.

**Fix.** The check skips the namespaces of markers. That left the copied markers stale, and an import into the recovered pool
trusted them. So a run also drops them, unless an import into the destination has added its own.

**Cost.** Two listings of namespaces per run.

**Removed in 0.5.0.** Format 4 keeps the commands of 0.3.0 out of both pools, and backups copy the markers again. So the fix, its tests and its script were deleted.

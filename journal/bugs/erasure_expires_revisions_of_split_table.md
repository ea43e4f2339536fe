# An erasure ended the revisions from before a split within their retention period

**Found by** the simulator, in seed 158, before the release.

**How it showed.** A page token of a split table failed with `expired` after 1 s of a retention period of 7.7 s.

**Cause.** A leader released its former runs at any erasure request, also if that erasure kept the retention period.

**Fix.** The request states the erasure's override in `gc/state`, and only that shortens the period (S117).

**Cost.** An erasure without an override waits until the retention period after the last split, join or rename of a table with runs has passed.

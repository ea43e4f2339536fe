# Several snapshots at once exceeded the memory limit

**How it showed.** Eight snapshots of 10,000 parts with 2 KB of attributes each took a node above its limit of 256 MiB. In a container, that kills it.

**Cause.** Each was [compared with the budget for snapshots](snapshot_exceeds_memory_limit.md) by itself, and none reserved it.

**Fix.** The snapshots of a node queue for that budget in arrival order, before they read or lock anything. The parts of a committed one still count until they are flushed.
A snapshot that has not got its turn at its timeout is `overloaded`.

| Case at 256 MiB, one run each | Result |
|---|---|
| 8 snapshots of another leader's table | All commit. The peak is 173 MiB. |
| 24 snapshots of 11,000 parts of the same leader | All commit within 24 s. The peak is 167 MiB. |

[Snapshots across leaders](snapshots_across_leaders_exceed_memory_limit.md) had another cause.

**Rejected, by reasoning.** Running one snapshot at a time would delay the snapshots of many small tables, each of which waits for the store.

**Test.** `tests/reproductions/concurrent_snapshots_exceed_memory_limit.py`.

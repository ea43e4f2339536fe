# A process of 0.2 that survives the upgrade does not exit

**Found by** the upgrade test of release 0.3.0.

**How it showed.** Its writes get 504 and its reads 503, and a write to a new namespace may create an empty one.

**Cause.** That released program retries for ever, and its `/healthz` does not depend on the store. It creates a binding with
a write on absence, before it writes to its sealed log.

**Fix.** None is possible for the process itself, which this release reaches only through stored objects and replies. No
object can make a create of an arbitrary new key fail. Hiding a binding that has no marker from listings was rejected,
because it looks the same as a table of 0.2 whose marker is lost. The process's wrong answers are fixed: see
`surviving_process_reports_empty_table.md`.

**Cost.** The operator must still kill the process. The empty namespace can be used like any other.

**Test.** `test_resumed_process_commits_and_deletes_nothing` in tests/upgrade shows that it commits and deletes nothing.

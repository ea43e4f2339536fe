# A TTL in a catalog run outlasted a crash of all servers

**Found by** a model's review of [the fix for resident parts](ttl_outlasts_crash_of_all_servers.md), and reproduced by the model-run test `leads`.

**How it showed.** After a crash of all servers, reads on a new one showed a part for 39 s after its TTL, and for 33 s in a split table. With the part in memory, they did so for 6 s.

**Cause.** A read from the store starts the takeover from an exited leader if a part is overdue. `HasOverduePart` looked only at the resident parts.

**Fix.** It uses `NamespaceState::GetMinExpiryTimeMs`, which includes the runs, as the leader and the unloader do. Both cases now take 6 s.

**Cost.** The time of a run can be that of a part that has been removed. A read then causes one needless takeover from a leader that has exited.

**Tests.** `ExitedLeaderTest.AReadEndsATtlInACatalogRunAfterACrashOfAllServers`, and the script, with and without `--split`.

# Idle tables above 16 MiB blocked a node's other writes for 10 s

**Found by** the model-run test of the erasure and takeover fixes of 2027-01-08. It was a regression of commit cdcb1b8.

**How it showed.** A restarted node got one write for each of its idle tables of 21 MB. Once their states exceeded `buffer-limit`, it answered
`overloaded` for 10.5 s to every write without a cached route, also to new tables and to those of a healthy leader.

**Cause.** The limit on [idle tables](drops_of_idle_tables_fill_memory.md) counted a state that is never unloaded until it was overdue. And a call
waited for space before it knew whether it would load anything.

**Fix.** The unloader at once stops counting a shard that is too large, or whose views need a leader. Above the limit, a call reads the binding, and
waits only if the shard is unloaded. So a takeover, a new table and the search for a remote leader never wait.

**Limits.** A write to an unloaded table still waits for up to 10.5 s if the tables that the node has just woken exceed the limit and stay in use.

**Cost.** Takeovers of idle tables can exceed `buffer-limit` until the unloader has released them.

**Test.** `WokenShardsTest.TablesAboveTheStateLimitDelayNoAdoption` and `OnlyWritesToUnloadedTablesWaitForSpace`.

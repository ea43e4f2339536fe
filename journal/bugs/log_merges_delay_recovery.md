# Merges of logs delay the recovery from a slow node

**Found by** the `slow_cpu` scenario of the load simulator, on commit c72b95e.

**How it showed.** `recovery_s` was 7.5 with a limit of 3. Of seeds 1 to 12, four missed the limit: 7.5, 3.25, 3.5 and 6.5 s.

**Cause.** A move now writes the marker before it serves (S78), so it pauses its callers for more than 300 ms. Seconds after the
evacuation, the leaders merged their logs again, and moved all their shards at once.

**Fix.** While a peer is draining, a plan that only saves cost moves a load of 40 at most. Seeds 5 and 9 still missed the limit, with 3.25 and
3.5 s. In `slow_cpu_busy_table`, the same three of 12 seeds missed it before and after; the worst takes 4.5 instead of 6.75 s.

**Cost.** A shard with a greater load is not moved to save cost until no peer is draining.

**Failed attempts.**
- The same bound at all times made the first merge too slow for `brownout` and four zonal scenarios.
- Allowing one shard of any load moved the busy table of `slow_cpu_busy_table`, whose recovery then took 6.75 s.
- Without the wait for the listing of the log's tail, three seeds still missed.

**Test.** `MovePlannerTest.MergesLogsGraduallyWhileAPeerIsDraining`, and both scenarios.

**Second cause.** A trace of the takeover's states in the late seeds showed that the marker write takes about 60 ms, but each call to the
slow sender takes 0.4 to 1.1 s. The receiver made two in a row: a probe before the load, and the request for the release.

**Second fix.** The sender's request for the move replaces the first probe (`LeaderDirectory::AcceptMove`). If the release then fails,
the receiver probes as before. Seeds 1 to 12 take 1.5 to 3 s in `slow_cpu`, and 0.5 to 2.5 s in `slow_cpu_busy_table`. The margin is
small, since the request for the release still waits. If the sender crashes just after its request, the seal follows a complete load.
`PlannedMoveTest` shows the fix.

| Option | Verdict |
|---|---|
| Omit the probe in merges of logs too | Dropped. Seed 1 of `throttled_bucket_settled` then had a read ratio of 1.11, with a limit of 1.1. Seeds 1 to 4 had 1.08 to 1.15, and 1.07 to 1.11 without any change. One of the 24 runs above took 3.25 s. |
| Write the marker beside the first segment | Not built. A reader of the store could see a record of a term whose rollback nothing detects. |

**Open: `shutdown_s <= 2` of `idle_namespaces`.** With no probe in any move, seed 1 took 2.22 s, and seeds 2 to 5 took 1.77 to 1.85 s.
About half of seed 1's time is the evacuation, and the rest is the close of the log. The target stays marked `missed`.

**After a kill during a split.** In `one_table_killed_during_split_with_log_merges`, merges of logs paused the new shards again seconds after the recovery. Two of seeds 1 to 5 missed
`recovery_s <= 5` in 0.5.0, and three once moves waited for [a later read of the head](paused_restored_leader_reuses_collected_slot.md). While a peer is down, a shard now stays for 20 s before a
move that only saves cost. Those seeds take 3.5 to 4 s. `MovePlannerTest.MergesNoNewlyAdoptedShardWhileAPeerIsDown` shows the rule.

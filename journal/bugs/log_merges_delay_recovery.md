# Merges of logs delay the recovery from a slow node

**Found by** the `slow_cpu` scenario of the load simulator, on commit c72b95e.

**How it showed.** `recovery_s` was 7.5 with a limit of 3. Of seeds 1 to 12, four missed the limit: 7.5, 3.25, 3.5 and 6.5 s.

**Cause.** A move now writes the marker before it serves (S78), so it pauses its callers for more than 300 ms. Seconds after the
evacuation, the leaders merged their logs again, and moved all their shards at once.

**Fix.** While a peer is draining, a plan that only saves cost moves a load of 40 at most. Seeds 5 and 9 still miss the limit, with 3.25 and
3.5 s. In `slow_cpu_busy_table`, the same three of 12 seeds miss it before and after; the worst takes 4.5 instead of 6.75 s.

**Cost.** A shard with a greater load is not moved to save cost until no peer is draining.

**Failed attempts.**
- The same bound at all times made the first merge too slow for `brownout` and four zonal scenarios.
- Allowing one shard of any load moved the busy table of `slow_cpu_busy_table`, whose recovery then took 6.75 s.
- Without the wait for the listing of the log's tail, three seeds still missed.

Without the marker write, only seed 9 missed. That write could overlap with the first segment if acknowledgements waited for it. This is
untried. It is also the likely cause of the missed `shutdown_s <= 2` of `idle_namespaces`: 2.86 s in seed 1, and 1.55 to 1.83 s in others.

**Test.** `MovePlannerTest.MergesLogsGraduallyWhileAPeerIsDraining`, and both scenarios.

**Open: after a kill during a split.** A model-run review of the weakened tests ran `one_table_killed_during_split` with merges of logs, as it was
first written. Seeds 1 to 3 miss `recovery_s <= 5`. In seed 1, commits are back at 5 s, but the publish p99 rises to about 490 ms at 8 s and again at
15 s. Without merges, seeds 1 to 5 take 3.25 to 4.75 s. No fix was tried. `one_table_killed_during_split_with_log_merges` shows it, marked `missed`.

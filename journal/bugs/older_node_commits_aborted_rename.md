# A running node of 0.3.0 committed a rename that was aborted outside its home

**Found by** a model-run review of [the search for older commits](abort_refuses_rename_of_older_node.md).

**How it showed.** During a rolling upgrade, an abort in `table` answered `refused`. A node of 0.3.0 then committed a rename with that id from `table` to `detached`.

**Cause.** Version 0.3.0 consults only the home, and the search finds only commits that precede it.

**Fix (S48).** Before the search, the node reads the members. While one without claims has an open log, the abort is stored but reported as `unresolved`, also to a wait.
Other outcomes are reported as before, and a repetition of the operation gets its refusal.

**Rejected.** Logging the abort in all lesser namespaces. The home may not exist yet, and a scoped token would stop operations outside its prefixes.

**Cost.** An abort does not say whether it names the home, so this also delays the aborts that do, until the last log of 0.3.0 is fenced. Each takes one read for each member shard
and for each head of 0.3.0. [A process that starts later](later_older_node_commits_aborted_rename.md) is not covered.

**Later.** Format 4 fences every process of 0.3.0, so this check and its tests are removed.

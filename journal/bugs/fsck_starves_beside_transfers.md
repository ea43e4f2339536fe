# Repeated exchanges of a large table failed every try of `deed fsck`

**Cause.** A try is void if a transfer falls between the loads of its two namespaces (S155). Those could be a whole trace apart, and each retry had the same order.

**Fix.** A retry puts the namespaces whose transfers the earlier tries have seen into one `ShardGroup`, and traces it first. That class already loaded the shards of one namespace until they agreed.
It loads all, and then refreshes them together until no new intent appears. A refresh starts with a known binding, so a slow binding no longer separates the instants.
`CheckTracedTransfers` is unchanged and still decides whether the trace counts, so the order affects only progress.

| Rejected option | Reason |
|---|---|
| A fence as in S85 | It would stop renames for the whole check, and needs write access. |
| Correct the counts of a divided transfer | It must scan both tables again for each transfer, and a mistake would let a rebuild delete live objects. |

**Limit.** The group has at most 32 namespaces, since their resident parts are in memory together.

**Test.** The script of this name. It passed in three of three runs, each in 19 to 20 s, at a load average of 79.

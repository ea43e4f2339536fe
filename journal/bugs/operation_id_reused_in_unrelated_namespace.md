# One operation id commits in two namespaces that share no operation (open)

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471. It is what [claims](operation_id_reused_in_other_namespace.md) leave of that bug.

**How it shows.** The id of a publish in one namespace also commits a publish in another, instead of giving 422. An abort in a namespace that the operation does not mutate answers `refused`.
That answer holds for the operations of that namespace only.

**What a fix needs.** Two concurrent operations in disjoint namespaces have different leaders and logs. For only one to commit, each must pass a place that the id alone selects, before it is
acknowledged. That includes generated ids, which a caller can reuse or abort later. So a fix exists: a claim of every operation in a pool-wide set of namespaces.

**Why it is not merged.** It has been measured only within one table, where [it](known_9_reused_id_commits_twice.md) adds a store write to a publish, and makes the failure of one leader delay
the publishes to all shards. Pool-wide, that would apply to every operation of every table, and no choice of id could avoid it. A token for one prefix could also abort or block the operations of
other prefixes, which the access rules exclude, unless ids stay scoped in some way.

**Test.** `tests/reproductions/operation_id_reused_in_unrelated_namespace.py`, which is expected to fail.

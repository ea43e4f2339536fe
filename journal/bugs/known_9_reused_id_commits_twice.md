# A reused operation id commits once in each shard (open)

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it shows.** One `Idempotency-Key` for publishes of other names commits once in each shard of a split namespace, instead of giving 422.

**Cause.** The first name of an operation selects the shard of its receipt. Identical retries have the same name, and are safe.

**Attempt.** Selecting the home by the id fixes it, and gives most publishes two phases. On 0.3.0, in the load simulator's `one_table` with seed 1,
the publish p99 rose from 152 to 506 ms, and the cost from $1.32 to $2.43 per million parts. S47 would add a further write. Existing generations
would need a flag in their map, which nodes of 0.3.0 would ignore. It is not merged.

**Untried.** Ids that a node generates could be chosen so that they select the shard of their first name. Only ids from callers would then pay.

**Test.** `tests/reproductions/known_9_reused_id_commits_twice.py`, which is expected to fail.

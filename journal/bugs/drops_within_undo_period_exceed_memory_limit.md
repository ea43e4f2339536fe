# The drops of one undo period exceeded `memory-limit`

**Found by** the model-run tester `stress`.

**How it showed.** 320,000 drops in 16 tables took a node with a limit of 256 MiB to 318 MiB.

**Cause.** The view of each drop takes up to 1 KB until its undo period ends, and no budget counted it.

**Fix.** `ShardBudget` gives these views a quarter of the limit less 96 MiB. From three quarters of that, the unloader evicts tables with drops that were idle for 10 s. At the limit, a drop that can be undone waits, and a participant rejects it. The script peaks at 80 MiB.

**Failed attempt.** At first, any table that was unused for 500 ms could be evicted. A waiting drop then evicted its own table and loaded it again, and the script reached 243 MiB. A waiting drop now counts as a use.

**Cost.** At 256 MiB, a node whose busy tables hold 40,960 drops accepts only permanent ones until undo periods end; the script commits only that many. Such a drop ends as `unresolved` at its timeout. Keeping the views in catalog runs would remove this limit, and was not built.

**Test.** `ShardBudgetTest` in `tests/node/shard_budget_test.cc`, and `tests/reproductions/drops_within_undo_period_exceed_memory_limit.py`.

# A READ_ONLY DuckDB process cannot read several tables that change constantly

**Open. Found by** the model-run work on [known_20_duckdb_join_sees_half_of_transaction](known_20_duckdb_join_sees_half_of_transaction.md), and a cost of that fix. The script of this name is an expected failure.

**How it shows.** Beside four writers for each of two tables, a query of both gets `deed_conflict` after `TIMEOUT`. With `TRANSIENT`, it succeeds.

**Cause.** An instant of several busy tables needs a barrier transaction, and such a process may not write.

**Why the feeds do not replace the barrier.** They order the commits of one table, and join those of one transaction by its id. They do not order an insert into `t` and a later one into `u`, so a cut through them can have the second without the first. Commit times cannot decide that, since no safety rule may depend on a clock.

**Related.** Only a node without `READ_ONLY` and `TRANSIENT` runs the collector, so a pool whose processes all exit before their first round frees nothing. That has no script.

# A TTL ends late in a table that only commands write

**Found by** the model-run tester `ttl_memory_fixes`.

**Symptom.** A marker of 2 s refused each repeated `deed publish` for about 50 s, and for over 150 s beside a server with `--no-gc`. Version 0.5.0 is alike.

**Cause.** Each command adopts the table, removes no due part, and exits before `HandOverExpiringShards` has ended its first wait of 1 s.

**Fix.** A transient node offers each of its shards with a TTL to a server when it closes.

**Cost.** Such a node reads the registry of servers at its exit, which takes up to 2 s longer.

**What remains.** If no server has taken the table, the next command still meets the due part, and hands the table over at its own exit.

**Test.** `TtlTest.ACommandHandsItsTableToAServerBeforeItExits`.

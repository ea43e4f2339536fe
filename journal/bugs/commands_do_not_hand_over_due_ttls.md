**Open.**

# A TTL ends late in a table that only commands write

**Found by** the model-run tester `ttl_memory_fixes`.

**Symptom.** A marker of 2 s refused each repeated `deed publish` for about 50 s, and for over 150 s beside a server with `--no-gc`. Version 0.5.0 is alike.

**Cause.** Each command adopts the table, removes no due part, and exits before `HandOverExpiringShards` has ended its first wait of 1 s.

**Possible fix, not attempted.** Offer the shard to a server before a write that meets a due part.

# DuckDB read a table whose import was unfinished

**Found by** the model-run tester `connectors`.

**How it showed.** During an import, and after its kill, a count succeeded with rows missing.

**Cause.** The extension takes the empty part under `table/` for the proof that a table is complete. An import ran it beside the others, so it committed first.

**Fix.** An import binds such a part last, and only if no other has failed. A share also checks that the table has the names of all shares.

**Rejected.** Waiting for the other shares: they may run one after another.

**Cost.** The share with that part fails if it finishes before the others, and must be repeated. If it lacks their indexes, the part needs `--prefix table/`.

**Test.** `test_identity_part_follows_all_others` and `test_identity_part_follows_all_shares`.

# A DuckDB query saw one half of a transaction

- **Found by:** a model-run test; the manual stated it.
- **Symptom:** A row that moved between two tables was counted twice or not at all.
- **Cause:** Each table's revision was selected at its first read.
- **Fix:** `TransactionSnapshot` reads each table before and after one instant, and accepts merges in between, which the feed identifies. A first attempt had only this, and a join of two tables with 145 commits a second then never found a quiet moment. So several busy tables now get a barrier: a transaction that locks their identity parts, which every writer requires. The feed gives the parts at the barrier.
- **Cost:** With the emulator's S3 latencies, a query of one small table took 0.13 s instead of 0.08, and 0.47 s instead of 0.07 within BEGIN. A query of two busy tables took 0.8 s instead of 0.2. A READ_ONLY process cannot commit a barrier, and got `deed_conflict` for two tables with 9 commits a second each.
- **Test:** `test_statement_sees_whole_transactions` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`. `test_busy_tables_are_read_at_one_instant` and `test_later_statements_read_the_instant_of_the_first` too.

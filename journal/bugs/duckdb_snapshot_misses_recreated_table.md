# A DuckDB transaction missed a table that existed only between two of its reads

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** Beside renames of a table back and forth, `SHOW TABLES` had neither name. Beside a staging table that was created and dropped, a transaction found that table's rows in no table.
- **Cause:** [An instant](known_20_duckdb_join_sees_half_of_transaction.md) is proven by equal reads before and after it. An absent table has no version, so its two reads were equal although it had existed in between.
- **Fix:** Such a table must have been deleted or renamed in between, which binds its marker in `.deed-deleted` (S144). So the revision of that namespace is read before and after the instant. If they differ, one page of its feed must show no such table. For a table that was looked up, an unchanged revision of its own namespace is a proof too.
- **Rejected:** Reading the revision of each deleted namespace would load every table that was ever dropped. Following the markers' feed over several pages never caught up in a distant `READ_ONLY` process. Using only the markers for a lookup would let the drops of unrelated tables starve a join with a file.
- **Cost:** Two further reads for a listing of the tables and for the first scan after `BEGIN`, and four for a lookup of an absent table beside others. `SHOW TABLES` gets `deed_conflict` if tables are dropped or renamed during each of its attempts until `TIMEOUT`. The distant reader of the script, beside a writer that pauses for only 50 ms, now always gets that error, so the script proves little beyond its last read, which follows the writer. With the emulator's S3 latency, `SHOW TABLES` took up to 3 s beside a writer that paused for 5 s after each `CREATE TABLE` and `DROP TABLE`. With a pause of 1 s it took 2 s, or 9 s with `READ_ONLY`, and without one it failed. Queries that name their tables never failed.
- **Limit:** An `exchange_namespaces` or a `set_properties` outside SQL that makes a namespace a table, and is reverted within one attempt, deletes nothing, and is not detected.
- **Tests:** `test_listing_has_a_table_that_is_renamed_back_and_forth` accepts no error, and made about 80 listings beside its writer in one run. It failed in both of its cases without the fix, and `test_statement_sees_a_table_that_is_created_and_dropped` in one of three runs.

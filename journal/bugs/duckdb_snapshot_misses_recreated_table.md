# A DuckDB transaction missed a table that existed only between two of its reads

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** Beside renames of a table back and forth, `SHOW TABLES` had neither name. Beside a staging table that was created and dropped, a transaction found that table's rows in no table.
- **Cause:** [An instant](known_20_duckdb_join_sees_half_of_transaction.md) is proven by equal reads before and after it. An absent table has no version, so its two reads were equal although it had existed in between.
- **Fix:** Such a table must have been deleted or renamed in between, which binds its marker in `.deed-deleted` (S144). A proof of absence reads the revision of that namespace before and after the instant. If they differ, one page of its feed must show that the table was not deleted.
- **Rejected:** Reading the revision of each deleted namespace would load every table that was ever dropped. Following the feed over several pages never caught up in a distant `READ_ONLY` process.
- **Cost:** Two further reads for a listing of the tables, for the first scan after `BEGIN`, and for a lookup of an absent table beside others. `SHOW TABLES` gets `deed_conflict` if namespaces are deleted or renamed during each of its attempts until `TIMEOUT`.
- **Not covered:** An `exchange_namespaces` or a `set_properties` outside SQL that makes a namespace a table, and is reverted within one attempt, deletes nothing.
- **Test:** `test_listing_has_a_table_that_is_renamed_back_and_forth`.

# A DuckDB reader saw one half of a decided transaction

- **Found by:** the model-run tester test-duckdb.
- **Symptom:** While a participant could not log its resolution, a `READ_ONLY` process counted the transaction's row in one table and not in the other.
- **Cause:** `TransactionSnapshot::HasSameRows` took an empty page of the feed as proof that two revisions have the same rows. That page excludes only acknowledged changes, while a listing also includes a decided transaction (S42).
- **Fix:** If the feed ends at another revision than the later listing, both are listed. The listing must have the data parts and identity parts of a state that the feed has passed.
- **Cost:** Two further listings in that case; not measured.
- **Test:** `test_decided_transaction_without_a_resolution_causes_a_conflict` in `tests/engines/duckdb_extension/test_duckdb_isolation.py`.

# A DuckDB migration committed although it had missed a concurrent insert

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** One transaction multiplied a column by 100 and renamed it from `dollars` to `cents`. Another inserted 5 dollars and committed first. Both succeeded, and the table had 5 cents.
- **Cause:** `ALTER TABLE` required only the version of the definition, so it conflicted only with the writers that committed after it.
- **Fix:** If the transaction has also read the table's rows, its commit requires that the parts that it has read are the only data parts. No mutation states that, so it renames them out of `data/`, adds the conditional drop of [`DROP TABLE`](duckdb_replace_table_loses_concurrent_commits.md), and renames them back. That drop removes no part, so it is neither deferred nor listed for an undo. An `ALTER TABLE` without a read needs no check, since it equals one that began after the insert.
- **Cost:** Such a transaction pauses the table's merges, and fails beside constant inserts. Each part that it keeps counts twice toward the limit of 20,000 mutations. The drop enters the table's history, so the repetition of an earlier restore into it can be refused.
- **Check:** 1,409 such migrations of tables with over 400 parts committed beside three writers, with a `catalog-limit` of 16 KiB. After the servers were killed and restarted, each row had the value of a serial order, and `deed fsck` passed.
- **Tests:** `test_alter_beside_a_read_conflicts_with_other_changes`, `test_alter_beside_a_read_keeps_the_parts_and_follows_a_merge` and `test_alter_without_a_read_accepts_an_earlier_insert`.

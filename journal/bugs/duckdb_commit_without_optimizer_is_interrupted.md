# Without the optimizer, an interrupted COMMIT failed although it had committed

- **Found by:** the model-run work on [duckdb_interrupted_commit_is_committed](duckdb_interrupted_commit_is_committed.md). It has no script.
- **Symptom:** With `PRAGMA disable_optimizer` or `disabled_optimizers = 'extension'`, a `COMMIT` beside repeated interrupts failed, and its rows were stored.
- **Cause:** Only an optimizer rule replaced DuckDB's operator. Clearing the interrupt after the commit left a window.
- **Fix:** A connection that has used a pool replaces the operator in the physical plan, through DuckDB's callbacks for prepared statements.
- **Cost:** Without the optimizer, DuckDB copies each statement of a transaction before it plans it.
- **Test:** `test_interrupted_commit_reports_its_outcome_without_the_optimizer`.

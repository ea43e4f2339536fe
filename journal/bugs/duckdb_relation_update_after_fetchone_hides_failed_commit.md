# The update of a relation was not refused beside an unread result

**Found by** the model-run tester `client_interfaces`.

**Symptom.** After `fetchone`, 80 increments succeeded, and the counter was 61.

**Cause.** [The first fix](duckdb_relation_update_hides_failed_commit.md) permitted a binding in any transaction that had planned a statement. An unread result keeps that transaction open.

**Fix.** A binding is permitted only until the optimizer has run. With `PRAGMA disable_optimizer`, the gap remains. DuckDB reports the end of the planning only to an extension that makes it copy every statement, which fails for some kinds.

**Tests.** `test_update_of_a_relation_needs_a_transaction`.

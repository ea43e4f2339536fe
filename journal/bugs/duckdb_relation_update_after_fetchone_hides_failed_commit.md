# The update of a relation was not refused beside an unread result

**Found by** the model-run tester `client_interfaces`.

**Symptom.** After `fetchone`, 80 increments succeeded, and the counter was 61.

**Cause.** [The first fix](duckdb_relation_update_hides_failed_commit.md) permitted a binding in any transaction that had planned a statement. An unread result keeps that transaction open.

**Fix.** A binding is permitted only until the optimizer has run. That left [a gap without the optimizer](duckdb_relation_update_without_optimizer_hides_failed_commit.md), whose fix has replaced this one.

**Tests.** `test_update_of_a_relation_needs_a_transaction`.

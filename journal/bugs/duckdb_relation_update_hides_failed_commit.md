# The update of a DuckDB relation returned although its commit had failed

**Found by** the model-run tester `client_interfaces`.

**Symptom.** Two Python processes each incremented a counter 40 times with `table.update(...)`. No call raised, and the counter was about 50.

**Cause.** DuckDB's `TableRelation::Update` and `Delete` discard the result of their statement. On a pool, every conflict and store fault is reported there.

**Fix.** Both are refused in autocommit mode, during the binding that precedes the statement, whose error does reach the caller. That binding is the only one outside the planning of a statement. Within `BEGIN`, the `COMMIT` reports the outcome. The cost is that such programs need `BEGIN` and `COMMIT`.

**Tests.** `test_update_of_a_relation_needs_a_transaction`. `Delete` exists only in C++, and has no test.

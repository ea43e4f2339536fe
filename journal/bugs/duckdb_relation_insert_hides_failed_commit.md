# `insert_into` and `create` of a DuckDB relation returned although their commit had failed

- **Found by:** the model-run tester `final_clients`.
- **Symptom:** Beside another process's `ALTER TABLE`, 40 calls succeeded, and the table had 27 rows.
- **Cause:** These Python methods raise the errors of the execution, but discard the result, in which DuckDB reports the error of the automatic commit.
- **Fix:** If the commit of a relation fails, the connection's `QueryEnd` callback throws that error. DuckDB has then ended the statement and its transaction. The statements of a `PIVOT` lack a text as a relation does, and their callers expect a result, so the statement's type decides.
- **Rejected:** A refusal in autocommit mode, as for [an update](duckdb_relation_update_hides_failed_commit.md), would remove the usual way to load a data frame. A commit within the pipeline could be followed by an interrupt.
- **Cost:** In C++, `Relation::Execute` throws that error instead of returning it.
- **Test:** `test_relation_raises_the_error_of_its_commit`.

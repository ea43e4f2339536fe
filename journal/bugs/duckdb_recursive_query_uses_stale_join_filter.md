# A recursive query omitted rows of a joined subquery

**Found by** the model-run tester `final_clients`, with generated query shapes.

**How it showed.** A `WITH RECURSIVE` query whose step joins a `DISTINCT`, `GROUP BY` or `ORDER BY` subquery of a pool's table reached 2 to 6 of 31 vertices with several threads.

**Cause.** DuckDB pushes a join's filter through a blocking operator into the scan, whose pipeline does not wait for the join's build. So the scan could start with the filter of the previous iteration. A native table has this defect only with a `UNION` subquery.

**Fix.** The rule for [limits](duckdb_join_filter_passes_limit.md) also removes the filters of all joins inside a recursive query.

**Cost.** Such joins skip no parts.

**Test.** `test_recursive_join_uses_no_filter_of_an_earlier_iteration`.

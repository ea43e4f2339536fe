# A join filtered the rows below a LIMIT

**Found by** the model-run tester `client_interfaces`.

**Symptom.** `FROM (FROM orders LIMIT 100) JOIN customers USING (customer)` had 100 rows instead of 10. Seed 710104 of the differential test failed in 14 of 100 runs.

**Cause.** DuckDB 1.4.3 passes the range of a join's keys through `LIMIT`, a top-N and `DISTINCT ON` to the scan. Its own tables are exposed too, but late materialization protects their small limits.

**Fix.** An optimizer rule removes those filters from the scans of a pool. Such a scan then reads parts that the join could have excluded.

**Tests.** `test_join_filters_no_rows_below_a_limit`.

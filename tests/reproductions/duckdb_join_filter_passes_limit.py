#!/usr/bin/env python3
"""DUCK5 and DUCK6: a join reads the rows that its subquery with a LIMIT returns.

A table has one part, in which every tenth row has the customer 7. Each query joins 100 rows of it
with that one customer, so it must count 10. With --control, DuckDB's join filters are turned off.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

REPETITION_COUNT = 40
SUBQUERIES = ["FROM orders LIMIT 100", "FROM orders ORDER BY id LIMIT 100"]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    if IS_CONTROL:
        process.run_sql("SET disabled_optimizers = 'join_filter_pushdown'")
    for database in ("memory", "db"):
        process.run_sql(
            f"USE {database}; CREATE TABLE customers AS SELECT 7::BIGINT AS customer;"
            "CREATE TABLE orders AS SELECT range AS id, range % 10 AS customer, 'x' AS note "
            "FROM range(100000)"
        )
        for subquery in SUBQUERIES:
            query = f"SELECT count(sample) FROM ({subquery}) sample JOIN customers USING (customer)"
            counts = {process.run_sql(query)[0][0] for _ in range(REPETITION_COUNT)}
            print(f"{database}: {subquery}: {sorted(counts)}")
            if database == "db" and counts != {10}:
                findings.append(f"the join with ({subquery}) counted {sorted(counts)}, not 10")
report_findings(findings, "each join counted 10 rows")

#!/usr/bin/env python3
"""DUCK5, DUCK6 and B1: SELECT and UPDATE work, and nested types keep their values.

The first 2,048 of 5,000 rows have no `address`, a STRUCT. It selects one later row by its id, and
updates the column `status` of the later rows. A new process then counts the addresses. A second
table has one single NULL. With --control, no address is NULL.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

COUNT_SQL = "SELECT count(address) FROM customers"


def create_table(process, name, null_condition):
    process.run_sql(
        f"CREATE TABLE {name} AS SELECT range AS id, 'new' AS status, "
        f"if({'false' if IS_CONTROL else null_condition}, NULL, {{city: 'Oslo', zip: range}}) "
        "AS address FROM range(5000)"
    )


findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    create_table(process, "customers", "range < 2048")
    create_table(process, "suppliers", "range = 100")
    for table, row_id in [("customers", 3000), ("suppliers", 2148)]:
        query = f"SELECT address FROM {table} WHERE id = {row_id}"
        if (rows := process.run_sql(query)) != [[{"city": "Oslo", "zip": row_id}]]:
            findings.append(f"{query} returned {rows}")

    [[expected_count]] = process.run_sql(COUNT_SQL)
    process.run_sql("UPDATE customers SET status = 'active' WHERE id >= 2048")
    [[actual_count]] = DuckdbProcess(deployment, "READ_ONLY").run_sql(COUNT_SQL)
    if actual_count != expected_count:
        findings.insert(
            0,
            f"an UPDATE of `status` erased {expected_count - actual_count} of {expected_count} "
            "addresses",
        )
report_findings(findings, "the filtered scans and the UPDATE kept all addresses")

#!/usr/bin/env python3
"""DUCK5, DUCK6 and B1: nested values are stored exactly.

Each query returns NULL structs whose fields DuckDB has not marked as NULL, because an index is
beyond the end of a list. The script stores each result in a table of the pool, and compares it with
the query's own result. With --control, no index is beyond the end.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

ITEM = "{price: 10 * (id + 1)}"
ITEMS = f"[{ITEM}, {ITEM}]" if IS_CONTROL else f"[{ITEM}]"
EXPRESSIONS = [
    f"list_select({ITEMS}, [1, 2])",
    f"list_where({ITEMS}, [true, true])",
    f"list_zip({ITEMS}, [1, 2])::STRUCT(item STRUCT(price BIGINT), quantity INT)[]",
]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    for expression in EXPRESSIONS:
        query = f"SELECT id, {expression} AS items FROM range(3) AS ids(id)"
        process.run_sql(f"CREATE OR REPLACE TABLE orders AS {query}")
        expected_rows, stored_rows = (
            process.run_sql(f"SELECT id, items::VARCHAR FROM {source} ORDER BY id")
            for source in (f"({query})", "orders")
        )
        if stored_rows != expected_rows:
            findings.append(f"{expression} stored {stored_rows[-1]} instead of {expected_rows[-1]}")
report_findings(findings, "each table has the rows of its query")

#!/usr/bin/env python3
"""docs/duckdb.md, Drops and restores: after a restore into a new table, reads fail unless both
tables were created with the same columns.

A dropped table is created again with a further column, which is NOT NULL and has a default. The
operator runs the documented undo. A restore or a query that fails is correct. With --control, the
new table has the columns of the old one.
"""

import json

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

STATUS_COLUMN = ", status VARCHAR NOT NULL DEFAULT 'new'"

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    process.run_sql(f"CREATE TABLE orders (id INT{STATUS_COLUMN if IS_CONTROL else ''})")
    process.run_sql("INSERT INTO orders (id) VALUES (0); DROP TABLE orders")
    process.run_sql(f"CREATE TABLE orders (id INT{STATUS_COLUMN})")
    for index in range(1, 9):
        process.run_sql(f"INSERT INTO orders (id) VALUES ({index})")

    views = json.loads(deployment.run_command("view", "ls", "main.orders", "--json").stdout)
    deployment.run_command(
        "restore",
        "main.orders",
        *("--before", views["drops"][0]["operation_id"], "--to", "main.orders", "--keep-existing"),
    )
    rows = process.try_sql("FROM orders WHERE id = 0")
    if rows == [[0, None]]:
        findings.append("the restored row has NULL in a NOT NULL column")
        if isinstance(error := process.try_sql("CHECKPOINT db"), str):
            findings.append(f"the merges of the table fail: {error}")
report_findings(findings, "no read returned NULL in a NOT NULL column")

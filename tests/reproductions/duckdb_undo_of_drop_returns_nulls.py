#!/usr/bin/env python3
"""PROP6, NS3 and DUCK6: the undo of a DROP TABLE brings back its values, and gives old parts no
other schema.

A table has had RENAME COLUMN and ADD COLUMN, and is dropped. The application creates it again with
the same columns, and inserts a row. The operator then runs the command of docs/views.md, "Undoing a
drop". A restore or a query that fails is correct too. With --control, the dropped table has had no
ALTER TABLE.
"""

import json

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

CREATE_SQL = (
    "CREATE TABLE IF NOT EXISTS orders (id INT, customer VARCHAR, status VARCHAR DEFAULT 'new')"
)
INSERT_SQL = "INSERT INTO orders (id, {}) VALUES (1, 'Ada'), (2, 'Bo')"
ALTERED_TABLE_SQL = f"""
CREATE TABLE orders (id INT, client VARCHAR);
{INSERT_SQL.format("client")};
ALTER TABLE orders RENAME client TO customer;
ALTER TABLE orders ADD COLUMN status VARCHAR DEFAULT 'new'"""
QUERY = "FROM orders WHERE id < 3 ORDER BY id"

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql(
        f"{CREATE_SQL}; {INSERT_SQL.format('customer')}" if IS_CONTROL else ALTERED_TABLE_SQL
    )
    expected_rows = process.run_sql(QUERY)
    process.run_sql("DROP TABLE orders")
    process.run_sql(f"{CREATE_SQL}; INSERT INTO orders VALUES (3, 'Cy', 'new')")

    [drop] = json.loads(deployment.run_command("view", "ls", "main.orders", "--json").stdout)[
        "drops"
    ]
    restore = deployment.run_command(
        "restore",
        "main.orders",
        *("--before", drop["operation_id"], "--to", "main.orders", "--keep-existing"),
    )
    actual_rows = process.try_sql(QUERY)
    if (
        restore.returncode == 0
        and not isinstance(actual_rows, str)
        and actual_rows != expected_rows
    ):
        findings.append(
            f"the restore exited with 0, and the rows are {actual_rows}, expected {expected_rows}"
        )
report_findings(findings, "the undo returned no changed row")

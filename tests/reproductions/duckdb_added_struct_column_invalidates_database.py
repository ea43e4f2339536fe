#!/usr/bin/env python3
"""DUCK5: ADD COLUMN and SELECT work, also with nested types.

It adds a STRUCT column to a table that has rows, and filters on a field of that column. A second
process filters an added column that has a default with IS NOT DISTINCT FROM in a disjunction.
With --control, the columns are added before the rows are inserted.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

CASES = [
    ("address STRUCT(city VARCHAR, zip INT)", "address.city = 'Oslo'", 0),
    ("tier INT DEFAULT 3", "tier IS NOT DISTINCT FROM 1 OR tier IS NOT DISTINCT FROM 3", 10),
]

findings = []
with Deployment() as deployment:
    for index, (column, condition, expected_count) in enumerate(CASES):
        process = DuckdbProcess(deployment)
        statements = [
            f"INSERT INTO t{index} (id) FROM range(10)",
            f"ALTER TABLE t{index} ADD COLUMN {column}",
        ]
        process.run_sql(f"CREATE TABLE t{index} (id INT)")
        for statement in reversed(statements) if IS_CONTROL else statements:
            process.run_sql(statement)
        result = process.try_sql(f"SELECT count(*) FROM t{index} WHERE {condition}")
        if result != [[expected_count]]:
            next_result = process.try_sql("SELECT 1")
            findings.append(
                f"WHERE {condition} gave {result!r}, then SELECT 1 gave {next_result!r:.60}"
            )
report_findings(findings, "the filters on the added columns returned the expected counts")

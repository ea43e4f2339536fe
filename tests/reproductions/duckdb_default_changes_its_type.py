#!/usr/bin/env python3
"""DUCK5: a column's DEFAULT gives the same value as on DuckDB's own tables.

Each default has a literal with an exponent, which is a DOUBLE. The script inserts a row, adds a
column with that default, and inserts another row. The refusal of the default by ALTER TABLE is a
correct answer too. With --control, each literal is a string with a cast to DOUBLE.
"""

import re

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

DEFAULTS = [("DOUBLE", "1e-1 * 3"), ("INTEGER", "25e-1"), ("DOUBLE", "1e9 * 1e9")]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    for index, (column_type, literal) in enumerate(DEFAULTS):
        default = literal
        if IS_CONTROL:
            default = re.sub(r"\d+e-?\d+", r"'\g<0>'::DOUBLE", default)
        own_results, pool_results = process.run_on_both_databases(
            f"CREATE TABLE t{index} AS SELECT 1 AS id",
            f"ALTER TABLE t{index} ADD COLUMN value {column_type} DEFAULT ({default})",
            f"INSERT INTO t{index} (id) VALUES (2)",
            f"SELECT id, value FROM t{index} ORDER BY id",
        )
        print(f"{default}: DuckDB's own table {own_results[2:]}, the pool {pool_results[2:]}")
        if not isinstance(pool_results[1], str) and pool_results[2:] != own_results[2:]:
            findings.append(f"{default} gives {pool_results[3]} instead of {own_results[3]}")
report_findings(findings, "each default gives the value of DuckDB's own table")

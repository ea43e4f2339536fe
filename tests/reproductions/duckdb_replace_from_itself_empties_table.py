#!/usr/bin/env python3
"""DUCK5 and B1: CREATE OR REPLACE TABLE t AS SELECT ... FROM t keeps the selected rows.

It runs that statement after `PRAGMA disable_optimizer`, and after a `SET disabled_optimizers` of
the passes that estimate cardinalities. With --control, all optimizers stay enabled.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

ROW_COUNT = 1000
SETTINGS = [
    "PRAGMA disable_optimizer",
    "SET disabled_optimizers = 'join_order,build_side_probe_side,statistics_propagation'",
]

findings = []
with Deployment() as deployment:
    for index, setting in enumerate(SETTINGS):
        table = f"t{index}"
        process = DuckdbProcess(deployment)
        process.run_sql(f"CREATE TABLE {table} AS SELECT range AS id FROM range({ROW_COUNT})")
        if not IS_CONTROL:
            process.run_sql(setting)
        result = process.try_sql(
            f"CREATE OR REPLACE TABLE {table} AS SELECT DISTINCT * FROM {table}"
        )
        reader = DuckdbProcess(deployment, "READ_ONLY")
        [[row_count]] = reader.run_sql(f"SELECT count(*) FROM {table}")
        print(f"{setting}: the statement returned {result!r}, and the table has {row_count} rows")
        if row_count != ROW_COUNT:
            findings.append(f"{row_count} of {ROW_COUNT} rows remain after {setting}")
report_findings(findings, "the replaced tables have all rows")

#!/usr/bin/env python3
"""DUCK6: the built-in types keep their values.

It inserts edge values into DuckDB's own table and into the pool, and compares what both return.
With --control, each case has an ordinary value in place of its edge value.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

# The column type, the edge value, the control value, the value of 999 further rows, and the query.
CASES = [
    ("DOUBLE", "round(-0.001::DOUBLE, 2)", "1", "0", "count(*) FILTER (v::VARCHAR = '0.0')"),
    (
        "TIMETZ",
        "'12:00:00+05:00:30'",
        "'12:00:00+05:01:30'",
        "NULL",
        "max(date_part('timezone', v))",
    ),
    ("INTERVAL", "to_hours(1000000000)", "to_hours(999999999)", "'1 day'", "max(v)::VARCHAR"),
]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    for column_type, edge_value, control_value, other_value, aggregate in CASES:
        value = control_value if IS_CONTROL else edge_value
        native_results, pool_results = process.run_on_both_databases(
            f"CREATE OR REPLACE TABLE t (v {column_type})",
            f"INSERT INTO t SELECT if(range = 0, ({value})::{column_type}, "
            f"({other_value})::{column_type}) FROM range(1000)",
            f"SELECT {aggregate} FROM t",
        )
        if any(isinstance(result, str) for result in native_results):
            exit_with_setup_error(native_results)
        is_refused = isinstance(pool_results[1], str) and not IS_CONTROL
        if not is_refused and pool_results[2] != native_results[2]:
            findings.append(
                f"{column_type} {value}: {aggregate} is {pool_results[2]!r:.40}, "
                f"expected {native_results[2]}"
            )
report_findings(findings, "all values match DuckDB's own table")

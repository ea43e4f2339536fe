#!/usr/bin/env python3
"""DUCK3 and B3: a COMMIT that fails has committed nothing, unless its error states otherwise.

Each transaction writes the pool and a temporary table with a non-unique index, which DuckDB fills
only in its commit. With --control, the temporary table has no index.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

# The index's key, and the inserted values.
CASES = [
    ("value", "SELECT repeat('x', 200_000)"),
    ("(value::INTEGER)", "SELECT 'x'"),
    ("value", "SELECT md5(range::VARCHAR) FROM range(1_000_000)"),  # Exceeds memory_limit.
]

findings = []
with Deployment() as deployment:
    reader = DuckdbProcess(deployment)
    for key, query in CASES:
        writer = DuckdbProcess(deployment)
        writer.run_sql("CREATE OR REPLACE TABLE events (id INTEGER)")
        writer.run_sql("SET memory_limit = '60MB'; SET threads = 1")
        writer.run_sql("CREATE TEMP TABLE staging AS SELECT '1' AS value")
        if not IS_CONTROL:
            writer.run_sql(f"CREATE INDEX keys ON staging ({key})")
        writer.run_sql(f"BEGIN; INSERT INTO events VALUES (1); INSERT INTO staging {query}")
        result = writer.try_sql("COMMIT")
        [[row_count]] = reader.run_sql("SELECT count(*) FROM events")
        print(f"{query}: {result}; the pool has {row_count} rows")
        is_committed = not isinstance(result, str) or "deed_committed" in result
        if row_count != int(is_committed):
            findings.append(f"the pool has {row_count} rows after {result}")
report_findings(findings, "each COMMIT stated its effect on the pool")

#!/usr/bin/env python3
"""DUCK5 and DUCK6: a recursive query on a pool returns all rows.

The table has a chain of 30 edges, so 31 vertices are reachable. The recursive step joins a subquery
of that table. With --control, DuckDB's join filters are turned off.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

EDGE_COUNT = 30
REPETITION_COUNT = 10
SUBQUERIES = [
    "SELECT DISTINCT origin, target FROM edges",
    "SELECT origin, target, count(*) FROM edges GROUP BY ALL",
    "FROM edges ORDER BY origin",
    "FROM edges UNION FROM edges",
]

findings = []
with Deployment() as deployment:
    process = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    if IS_CONTROL:
        process.run_sql("SET disabled_optimizers = 'join_filter_pushdown'")
    for database in ("memory", "db"):
        process.run_sql(
            f"USE {database}; CREATE TABLE edges AS "
            f"SELECT range AS origin, range + 1 AS target FROM range({EDGE_COUNT})"
        )
        for subquery in SUBQUERIES:
            query = (
                "WITH RECURSIVE reached(vertex) AS (SELECT 0::BIGINT UNION SELECT target "
                f"FROM reached JOIN ({subquery}) ON origin = vertex) SELECT count(*) FROM reached"
            )
            counts = {process.run_sql(query)[0][0] for _ in range(REPETITION_COUNT)}
            print(f"{database}: {subquery}: {sorted(counts)}")
            if database == "db" and counts != {EDGE_COUNT + 1}:
                findings.append(f"({subquery}) reached {sorted(counts)} vertices")
report_findings(findings, f"each query reached {EDGE_COUNT + 1} vertices")

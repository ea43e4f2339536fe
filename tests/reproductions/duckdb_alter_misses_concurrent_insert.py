#!/usr/bin/env python3
"""docs/duckdb.md: a change of a definition conflicts with a concurrent write of its table.

One transaction converts a column from dollars to cents, and renames it. Another process inserts
5 dollars before that transaction commits. One of the two must fail, or the row must have 500 cents.
With --control, the insert commits last.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

findings = []
with Deployment() as deployment:
    migrator, writer = DuckdbProcess(deployment), DuckdbProcess(deployment)
    migrator.run_sql("CREATE TABLE prices AS SELECT 1 AS dollars")
    writer.run_sql("BEGIN; INSERT INTO prices (dollars) VALUES (5)")
    migrator.run_sql("BEGIN; UPDATE prices SET dollars = dollars * 100")
    migrator.run_sql("ALTER TABLE prices RENAME COLUMN dollars TO cents")
    order = (migrator, writer) if IS_CONTROL else (writer, migrator)
    results = [process.try_sql("COMMIT") for process in order]
    rows = writer.run_sql("FROM prices ORDER BY ALL")
    print(f"commits: {results}; rows: {rows}")
    if results == [[], []] and rows != [[100], [500]]:
        findings.append(f"both transactions committed, and the column cents has {rows}")
report_findings(findings, "one transaction got a conflict")

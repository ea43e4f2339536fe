#!/usr/bin/env python3
"""DUCK2: each table has snapshot isolation, so a query sees all or none of a transaction.

One process converts a column between euros and cents, each time in one transaction that renames
the column and updates its values. Each committed state has `euros` with the sum 10, or `cents`
with the sum 1,000. Another process reads the table, first in a transaction that has looked it up
before the conversion, and then in single statements beside repeated conversions. With --control,
no conversion overlaps a read.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

DURATION_S = 10
EXPECTED_SUMS = {"euros": 10, "cents": 1000}
CONVERSIONS = [
    "BEGIN; ALTER TABLE prices RENAME euros TO cents; "
    "UPDATE prices SET cents = cents * 100; COMMIT",
    "BEGIN; ALTER TABLE prices RENAME cents TO euros; "
    "UPDATE prices SET euros = euros // 100; COMMIT",
]
QUERY = "SELECT any_value(alias(COLUMNS(*))), sum(COLUMNS(*)) FROM prices"


def is_torn(result):
    """An error such as deed_conflict is a correct answer."""
    return not isinstance(result, str) and EXPECTED_SUMS[result[0][0]] != result[0][1]


def convert_until(process, deadline):
    while time.monotonic() < deadline:
        for conversion in CONVERSIONS:
            process.run_sql(conversion)


findings = []
with Deployment() as deployment:
    writer, reader = DuckdbProcess(deployment), DuckdbProcess(deployment)
    writer.run_sql("CREATE TABLE prices AS SELECT 1 AS euros FROM range(10)")

    if IS_CONTROL:
        writer.run_sql(CONVERSIONS[0])
    reader.run_sql("BEGIN; SHOW TABLES")
    if not IS_CONTROL:
        writer.run_sql(CONVERSIONS[0])
    if is_torn(result := reader.try_sql(QUERY)):
        findings.append(f"after BEGIN and SHOW TABLES, the first read returned {result[0]}")
    reader.try_sql("ROLLBACK")
    writer.run_sql(CONVERSIONS[1])

    deadline = time.monotonic() + DURATION_S
    results = []
    with ThreadPoolExecutor() as executor:
        conversions = executor.submit(convert_until, writer, 0 if IS_CONTROL else deadline)
        while time.monotonic() < deadline and not any(map(is_torn, results[-1:])):
            results.append(reader.try_sql(QUERY))
        conversions.result()
    if is_torn(results[-1]):
        findings.append(f"single statement number {len(results)} returned {results[-1][0]}")
report_findings(findings, f"all {len(results) + 1} reads returned a committed state")

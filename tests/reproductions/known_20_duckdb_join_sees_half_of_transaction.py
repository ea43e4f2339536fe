#!/usr/bin/env python3
"""K20: a transaction is atomic across tables, so no query sees only one half of it.

One process moves a row between two tables, in one transaction for each move. Another counts the
rows of both, first in two statements of one transaction, and then in single statements beside
repeated moves. The total of each committed state is 1. With --control, no move overlaps a read.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

DURATION_S = 10
MOVES = [
    f"BEGIN; DELETE FROM {source}; INSERT INTO {target} VALUES (1); COMMIT"
    for source, target in [("pending", "shipped"), ("shipped", "pending")]
]
QUERY = "SELECT (SELECT count(*) FROM pending) + (SELECT count(*) FROM shipped)"


def is_torn(result):
    """An error such as deed_conflict is a correct answer."""
    return not isinstance(result, str) and result != [[1]]


def move_until(process, deadline):
    while time.monotonic() < deadline:
        for move in MOVES:
            process.run_sql(move)


findings = []
with Deployment() as deployment:
    writer, reader = DuckdbProcess(deployment), DuckdbProcess(deployment)
    writer.run_sql("CREATE TABLE pending AS SELECT 1 AS id; CREATE TABLE shipped (id INT)")

    if IS_CONTROL:
        writer.run_sql(MOVES[0])
    reader.run_sql("BEGIN; FROM pending")
    if not IS_CONTROL:
        writer.run_sql(MOVES[0])
    if is_torn(result := reader.try_sql(QUERY)):
        findings.append(f"a transaction counted {result[0][0]} rows, expected 1")
    reader.try_sql("ROLLBACK")
    writer.run_sql(MOVES[1])

    deadline = time.monotonic() + DURATION_S
    results = []
    with ThreadPoolExecutor() as executor:
        moves = executor.submit(move_until, writer, 0 if IS_CONTROL else deadline)
        while time.monotonic() < deadline:
            results.append(reader.try_sql(QUERY))
        moves.result()
    if torn_count := sum(map(is_torn, results)):
        findings.append(f"{torn_count} of {len(results)} single statements counted 0 or 2 rows")
report_findings(findings, f"all {len(results) + 1} reads counted 1 row")

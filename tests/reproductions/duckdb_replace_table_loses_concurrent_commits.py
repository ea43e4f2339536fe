#!/usr/bin/env python3
"""DUCK2, DUCK3 and B1: snapshot isolation permits no lost update, and a transaction that removes a
part which another one has changed gets `deed_conflict`.

One process removes a column with `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`. Another commits
an UPDATE, a DELETE and an INSERT before the first commits. Then the same runs as single statements
beside a loop of inserts. A refusal of either side is correct. With --control, the changes commit
before the replacement starts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

REPLACE_SQL = "CREATE OR REPLACE TABLE {0} AS SELECT id, balance FROM {0}"
CHANGE_SQL = """BEGIN; UPDATE accounts SET balance = 50 WHERE id = 0;
DELETE FROM accounts WHERE id = 1; INSERT INTO accounts (id, balance) VALUES (9, 90); COMMIT"""
CHANGED_ROWS = [[0, 50], [2, 0], [9, 90]]


def insert_rows(process, duration_s):
    """Returns the number of committed rows."""
    deadline = time.monotonic() + duration_s
    committed_count = 0
    while time.monotonic() < deadline:
        committed_count += process.try_sql("INSERT INTO events (id) VALUES (-1)") == [[1]]
    return committed_count


findings = []
with Deployment() as deployment:
    migrator, writer = DuckdbProcess(deployment), DuckdbProcess(deployment)
    for table, row_count in [("accounts", 3), ("events", 2_000_000)]:
        migrator.run_sql(
            f"CREATE TABLE {table} AS SELECT range AS id, 0 AS balance, 'x' AS note "
            f"FROM range({row_count})"
        )

    if not IS_CONTROL:
        migrator.run_sql(f"BEGIN; {REPLACE_SQL.format('accounts')}")
    is_change_committed = not isinstance(writer.try_sql(CHANGE_SQL), str)
    writer.try_sql("ROLLBACK")
    migrator.try_sql(REPLACE_SQL.format("accounts") if IS_CONTROL else "COMMIT")
    rows = migrator.run_sql("SELECT id, balance FROM accounts ORDER BY id")
    if is_change_committed and rows != CHANGED_ROWS:
        findings.append(f"both transactions committed, and left {rows}, expected {CHANGED_ROWS}")

    with ThreadPoolExecutor() as executor:
        inserts = executor.submit(insert_rows, writer, 3)
        time.sleep(1)
        if IS_CONTROL:
            inserts.result()
        migrator.try_sql(REPLACE_SQL.format("events"))
        committed_count = inserts.result()
    [[actual_count]] = migrator.run_sql("SELECT count(*) FROM events WHERE id = -1")
    if actual_count != committed_count:
        findings.append(
            f"a single statement removed {committed_count - actual_count} of {committed_count} "
            "committed rows"
        )
report_findings(findings, "the replacements lost no committed change")

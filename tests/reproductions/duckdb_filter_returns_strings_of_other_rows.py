#!/usr/bin/env python3
"""DUCK5 and DUCK6: SELECT and UPDATE work, and the columns keep their values.

It runs `SELECT ... WHERE version IS DISTINCT FROM {...}` and the same UPDATE on a STRUCT column,
on DuckDB's own table and on the pool, and compares the VARCHAR column `email`, which no statement
assigns. With --control, the condition uses `<>`, which selects the same rows.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

CREATE_SQL = """
CREATE TABLE users AS SELECT range AS id, 'user' || range || '@example.com' AS email,
  CASE WHEN range >= 10 THEN {major: 2, minor: 0}
       WHEN range % 2 = 0 THEN {major: 2, minor: 5}
       ELSE {major: 1, minor: 0} END AS version
FROM range(5000)"""
CONDITION = f"version {'<>' if IS_CONTROL else 'IS DISTINCT FROM'} {{major: 2, minor: 0}}"
SELECT_SQL = f"SELECT id, email FROM users WHERE {CONDITION}"
UPDATE_SQL = f"UPDATE users SET version = {{major: 2, minor: 0}} WHERE {CONDITION}"
CHANGED_ROWS_SQL = "SELECT id, email FROM users WHERE email <> 'user' || id || '@example.com'"

findings = []
with Deployment() as deployment:
    native_results, pool_results = DuckdbProcess(deployment).run_on_both_databases(
        CREATE_SQL, SELECT_SQL, UPDATE_SQL
    )
    if any(isinstance(result, str) for result in [*native_results, pool_results[0]]):
        exit_with_setup_error(f"{native_results} {pool_results}")
    expected_rows, actual_rows = sorted(native_results[1]), pool_results[1]
    if isinstance(actual_rows, str):
        findings.append(f"the SELECT failed with {actual_rows!r}")
    elif sorted(actual_rows) != expected_rows:
        wrong_rows = [row for row in sorted(actual_rows) if row not in expected_rows]
        findings.append(f"the SELECT returned {len(wrong_rows)} rows such as {wrong_rows[:1]}")
    if pool_results[2] != native_results[2]:
        findings.append(f"the UPDATE returned {pool_results[2]!r}, expected {native_results[2]}")
    changed_rows = sorted(DuckdbProcess(deployment, "READ_ONLY").run_sql(CHANGED_ROWS_SQL))
    if changed_rows:
        findings.append(
            f"the committed UPDATE replaced the email of {len(changed_rows)} rows with that of "
            f"other rows, such as {changed_rows[0]}"
        )
report_findings(findings, "the SELECT and the UPDATE match DuckDB's own table")

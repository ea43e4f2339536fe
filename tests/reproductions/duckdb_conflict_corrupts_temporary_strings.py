#!/usr/bin/env python3
"""DUCK3 and DUCK6: the repetition of a transaction after deed_conflict stores the same values.

A transaction adds strings to a temporary staging table, copies them into the pool, and conflicts.
It is repeated, and a later statement copies the staging table into the pool.
With --control, the first attempt ends with ROLLBACK instead of the failing COMMIT.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

TRANSACTION_SQL = """BEGIN;
    INSERT INTO staging VALUES (2, 'bob'), (3, 'carol'), (4, 'dave');
    UPDATE counter SET batch_count = batch_count + 1"""
EXPECTED_ROWS = [[1, "alice"], [2, "bob"], [3, "carol"], [4, "dave"]]

findings = []
with Deployment() as deployment:
    writer, other = DuckdbProcess(deployment), DuckdbProcess(deployment)
    writer.run_sql("CREATE TABLE counter AS SELECT 0 AS batch_count")
    writer.run_sql("CREATE TEMP TABLE staging AS SELECT 1 AS id, 'alice' AS name")
    writer.run_sql(TRANSACTION_SQL)
    other.run_sql("UPDATE counter SET batch_count = batch_count + 1")
    if IS_CONTROL:
        writer.run_sql("ROLLBACK")
    elif "deed_conflict" not in writer.try_sql("COMMIT"):
        exit_with_setup_error("the first COMMIT has not conflicted")
    writer.run_sql(f"{TRANSACTION_SQL}; COMMIT")
    writer.run_sql("CREATE TABLE users AS FROM staging")
    rows = other.run_sql("FROM users ORDER BY id")
    if rows != EXPECTED_ROWS:
        findings.append(f"the pool has {rows} instead of {EXPECTED_ROWS}")
report_findings(findings, "the repetition has stored the inserted values")

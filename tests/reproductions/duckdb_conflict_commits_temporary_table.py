#!/usr/bin/env python3
"""DUCK3: after `deed_conflict`, nothing was committed, and the transaction can be repeated.

A transaction moves the rows of a TEMP staging table into a table of the pool. Another process adds
a column to that table before the COMMIT, so the transaction is repeated as docs/duckdb.md says.
Each row must end in one of the two tables. With --control, no column is added.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

ROW_COUNT = 100
MOVE_SQL = "BEGIN; INSERT INTO db.events (id) FROM staging; DELETE FROM staging"

with Deployment() as deployment:
    loader, administrator = DuckdbProcess(deployment), DuckdbProcess(deployment)
    loader.run_sql("CREATE TABLE events (id BIGINT)")
    loader.run_sql(f"CREATE TEMP TABLE staging AS FROM range({ROW_COUNT})")
    move_result = loader.try_sql(MOVE_SQL)
    if not IS_CONTROL:
        administrator.run_sql("ALTER TABLE events ADD COLUMN source VARCHAR")
    commit_result = loader.try_sql("ROLLBACK" if isinstance(move_result, str) else "COMMIT")
    print(f"The statements returned {move_result!r}, and then {commit_result!r}")
    if "deed_conflict" in commit_result:
        loader.run_sql(f"{MOVE_SQL}; COMMIT")
    [[row_count]] = loader.run_sql(
        "SELECT count(*) FROM (SELECT id FROM events UNION ALL FROM staging)"
    )
summary = f"{row_count} of {ROW_COUNT} rows are in the two tables"
report_findings([summary] * (row_count != ROW_COUNT), summary)

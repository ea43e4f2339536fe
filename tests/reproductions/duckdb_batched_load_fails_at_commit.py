#!/usr/bin/env python3
"""DUCK7: one transaction can change 20,000 parts.

One transaction loads about 170 MB with 200 INSERT statements. With --control, it loads the same
rows with 10 statements.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

ROW_COUNT = 5_000_000
STATEMENT_COUNT = 10 if IS_CONTROL else 200
BATCH_ROW_COUNT = ROW_COUNT // STATEMENT_COUNT

with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql("CREATE TABLE t (id BIGINT, digest VARCHAR); BEGIN")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        process.run_sql(
            "INSERT INTO t SELECT range, md5(range::VARCHAR) "
            f"FROM range({first_id}, {first_id + BATCH_ROW_COUNT})"
        )
    result = process.try_sql("COMMIT")
    [[row_count]] = process.run_sql("SELECT count(*) FROM t")
summary = (
    f"the COMMIT of {STATEMENT_COUNT} inserts stored {row_count} rows, and returned {result!r}"
)
report_findings([summary] * (row_count != ROW_COUNT), summary)

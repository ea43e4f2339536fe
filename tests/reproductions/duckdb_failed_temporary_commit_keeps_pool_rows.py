#!/usr/bin/env python3
"""DUCK3 and B3: a COMMIT that fails without deed_unresolved has committed nothing.

Each transaction copies a temporary staging table into the pool, and changes that staging table in
a way that DuckDB rejects only at the commit. With --control, the last statement is left out.
"""

from _deployment import Deployment, report_findings
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

STAGING_STATEMENTS = [
    ["DELETE FROM staging", "ALTER TABLE staging ADD COLUMN note VARCHAR"],
    ["UPDATE staging SET id = id + 1", "ALTER TABLE staging ALTER id TYPE BIGINT"],
    ["INSERT INTO staging VALUES (2), (2)", "CREATE UNIQUE INDEX ids ON staging (id)"],
]

findings = []
with Deployment() as deployment:
    writer, reader = DuckdbProcess(deployment), DuckdbProcess(deployment)
    for statements in STAGING_STATEMENTS:
        writer.run_sql("CREATE OR REPLACE TABLE events (id INTEGER)")
        writer.run_sql("CREATE OR REPLACE TEMP TABLE staging AS SELECT 1 AS id")
        writer.run_sql("BEGIN; INSERT INTO events FROM staging")
        errors = [writer.try_sql(sql) for sql in (statements[:-1] if IS_CONTROL else statements)]
        errors = [
            result for result in [*errors, writer.try_sql("COMMIT")] if isinstance(result, str)
        ]
        row_count = reader.run_sql("SELECT count(*) FROM events")[0][0]
        print(f"{statements[-1]}: errors {errors}; the pool has {row_count} rows")
        if row_count != (0 if errors else 1):
            findings.append(f"the pool has {row_count} rows after the errors {errors}")
report_findings(findings, "each COMMIT stated its effect on the pool")

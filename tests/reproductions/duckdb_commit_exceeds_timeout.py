#!/usr/bin/env python3
"""DUCK9: TIMEOUT bounds each commit.

A transaction updates five tables, and commits while the store answers every request with 503.
With --control, it inserts into these tables instead.
"""

import time

from _deployment import Deployment, report_findings, send_request
from _duckdb_helpers import IS_CONTROL, DuckdbProcess

TIMEOUT_S = 3
TABLES = [f"t{index}" for index in range(5)]

with Deployment() as deployment:
    process = DuckdbProcess(deployment, f"TIMEOUT '{TIMEOUT_S}s'")
    for table in TABLES:
        process.run_sql(f"CREATE TABLE {table} AS SELECT 1 AS id")
    process.run_sql("BEGIN")
    for table in TABLES:
        process.run_sql(
            f"INSERT INTO {table} VALUES (2)" if IS_CONTROL else f"UPDATE {table} SET id = 2"
        )
    send_request(deployment.endpoint, "PUT", "/_emulator/faults", b'{"throttle": 1}')
    start_time = time.monotonic()
    print(process.try_sql("COMMIT"))
    duration_s = time.monotonic() - start_time
summary = f"COMMIT returned after {duration_s:.1f} s with a TIMEOUT of {TIMEOUT_S} s"
report_findings([summary] * (duration_s > 2.5 * TIMEOUT_S), summary)

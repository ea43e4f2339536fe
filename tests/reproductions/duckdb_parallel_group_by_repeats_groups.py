#!/usr/bin/env python3
"""DUCK5: the parallel GROUP BY of DuckDB 1.4.3 returns groups twice, also on its own tables.

The filter leaves one row of the first chunk of each row group, for which split_part returns a
constant vector. The script runs the query in a process without the extension, and on a pool. With
--control, DuckDB has one thread.
"""

import subprocess

from _deployment import Deployment, report_findings
from _duckdb_helpers import DUCKDB_PYTHON_PATH, IS_CONTROL, DuckdbProcess

GROUP_COUNT = 50
SETUP_SQL = f"""SET threads = {1 if IS_CONTROL else 4};
    CREATE TABLE t AS SELECT 'v' || range % {GROUP_COUNT} AS text,
        (range % 122880 = 0 OR range % 122880 >= 2048)::INT AS flag FROM range(1200000)"""
QUERY = "SELECT count(*) FROM (SELECT split_part(text, 'v', 2) FROM t WHERE flag = 1 GROUP BY ALL)"
REPETITION_COUNT = 50
NATIVE_PROGRAM = f"""
import duckdb
settings = {{"autoinstall_known_extensions": False, "autoload_known_extensions": False}}
connection = duckdb.connect(config=settings)
connection.execute({SETUP_SQL!r})
print(max(connection.execute({QUERY!r}).fetchone()[0] for _ in range({REPETITION_COUNT})))
"""

native_count = int(subprocess.check_output([DUCKDB_PYTHON_PATH, "-c", NATIVE_PROGRAM], timeout=100))
with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql(SETUP_SQL)
    pool_count = max(process.run_sql(QUERY)[0][0] for _ in range(REPETITION_COUNT))
summary = (
    f"of {GROUP_COUNT} groups, DuckDB returns up to {native_count} without the extension, and up "
    f"to {pool_count} on a pool"
)
report_findings([summary] * (max(native_count, pool_count) > GROUP_COUNT), summary)

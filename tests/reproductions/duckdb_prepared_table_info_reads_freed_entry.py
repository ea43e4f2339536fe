#!/usr/bin/env python3
"""DUCK5: a prepared `PRAGMA table_info` returns the columns of a table, and does not crash.

ADBC and PREPARE bind a statement in one transaction, and execute it in another. The shell does
not, and serves as a comparison. With --control, the table is in DuckDB's own database.
"""

import json
import subprocess
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import (
    DUCKDB_PYTHON_PATH,
    EXTENSION_PATH,
    IS_CONTROL,
    DuckdbProcess,
    ProcessExitError,
)

QUERY = "SELECT name FROM pragma_table_info('visits')"
COLUMN_NAMES = ["day", "page"]
ADBC_SOURCE = """
import sys
from native_client import AdbcConnection
connection = AdbcConnection(sys.argv[1])
assert not connection.run_sql(sys.argv[2])
print(connection.run_sql(sys.argv[3]) or "ok")
connection.close()
"""

findings = []
with Deployment() as deployment:
    database = "memory" if IS_CONTROL else "db"
    create_sql = f"USE {database}; CREATE OR REPLACE TABLE visits (day DATE, page VARCHAR)"
    attach_sql = (
        f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', "
        "PEER_LISTEN '127.0.0.1:0')"
    )
    setup_sql = (
        f"SET autoinstall_known_extensions = false; LOAD '{EXTENSION_PATH}'; "
        f"{attach_sql}; {create_sql}"
    )
    shell_arguments = ["-unsigned", "-list", "-noheader", "-c", setup_sql, "-c", QUERY]
    adbc_arguments = ["-B", "-c", ADBC_SOURCE, attach_sql, create_sql, QUERY]
    for client, command, expected_lines in [
        ("shell", [DUCKDB_PYTHON_PATH.with_name("duckdb"), *shell_arguments], COLUMN_NAMES),
        ("ADBC", [DUCKDB_PYTHON_PATH, *adbc_arguments], ["ok"]),
    ]:
        result = subprocess.run(
            command,
            env=deployment.environment
            | {
                "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH),
                "PYTHONPATH": str(Path("tests/engines/duckdb_extension").absolute()),
            },
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=120,
            check=False,
        )
        if (result.returncode, result.stdout.split()) != (0, expected_lines):
            output = json.dumps((result.stdout + result.stderr)[:100])
            findings.append(f"{client}: exit code {result.returncode}, output {output}")

    process = DuckdbProcess(deployment)
    process.run_sql(f"{create_sql}; PREPARE columns_query AS {QUERY}")
    try:
        rows = process.try_sql("EXECUTE columns_query")
    except ProcessExitError as error:
        rows = str(error)
    if rows != [[name] for name in COLUMN_NAMES]:
        findings.append(f"EXECUTE: {rows!r:.100}")
report_findings(findings, "each client got the columns")

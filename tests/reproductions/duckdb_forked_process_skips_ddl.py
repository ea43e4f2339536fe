#!/usr/bin/env python3
"""DUCK5: `DROP TABLE IF EXISTS` and `ALTER TABLE IF EXISTS` change an existing table, or fail.

A Python process attaches the pool, and runs both statements in a forked child, as a worker of
`multiprocessing` would. With --control, it runs them in the parent.
"""

import json
import subprocess

from _deployment import Deployment, report_findings
from _duckdb_helpers import (
    CONNECTION_SCRIPT_PATH,
    DUCKDB_PYTHON_PATH,
    EXTENSION_PATH,
    IS_CONTROL,
    DuckdbProcess,
    exit_with_setup_error,
)

# Each statement, and a query that succeeds only while the statement has had no effect.
CASES = {
    "DROP TABLE IF EXISTS db.staging": "FROM staging",
    "ALTER TABLE IF EXISTS db.events RENAME id TO event_id": "SELECT id FROM events",
}
CLIENT_PROGRAM = """
import json, os, signal, sys
from duckdb_connection import connect_database, duckdb

attach_sql, statements, forks = json.loads(sys.argv[1])
connection = connect_database()
connection.execute(f"SET threads = 1; {attach_sql}")
if forks and os.fork() != 0:
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
signal.alarm(60)
for statement in statements:
    try:
        connection.execute(statement)
        print(statement, flush=True)
    except duckdb.Error:
        pass
os._exit(0)
"""

with Deployment() as deployment:
    process = DuckdbProcess(deployment)
    process.run_sql("CREATE TABLE staging AS SELECT 1 AS id; CREATE TABLE events AS FROM staging")
    attach_sql = (
        f"ATTACH 's3://deed/pool' AS db "
        f"(TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', PEER_LISTEN '127.0.0.1:0')"
    )
    client = subprocess.run(
        [
            DUCKDB_PYTHON_PATH,
            "-B",
            "-c",
            CLIENT_PROGRAM,
            json.dumps([attach_sql, list(CASES), not IS_CONTROL]),
        ],
        env=deployment.environment
        | {
            "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH),
            "PYTHONPATH": str(CONNECTION_SCRIPT_PATH.parent),
        },
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    if client.returncode != 0:
        exit_with_setup_error(f"the client exited with {client.returncode}: {client.stderr}")
    findings = [
        f"{statement!r} succeeded and changed nothing"
        for statement in client.stdout.splitlines()
        if process.try_sql(CASES[statement]) == [[1]]
    ]
report_findings(findings, "each statement failed or took effect")

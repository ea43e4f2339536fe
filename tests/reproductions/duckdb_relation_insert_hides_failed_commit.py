#!/usr/bin/env python3
"""B1, B3, DUCK1 and DUCK3: a write that returns without an error has committed.

A Python process stores rows with `relation.insert_into(...)`, while another renames a column.
Then it calls `insert_into` and `create` once each while the store rejects all writes, and is
killed. A call that raises is correct. With --control, it runs the same statements with `execute`.
"""

import subprocess

from _collector import set_store_faults
from _deployment import Deployment, report_findings
from _duckdb_helpers import (
    CONNECTION_SCRIPT_PATH,
    DUCKDB_PYTHON_PATH,
    EXTENSION_PATH,
    IS_CONTROL,
    DuckdbProcess,
    exit_with_setup_error,
)

INSERT_COUNT = 40
# For each line with a method and a table, it prints 1 if the call has not raised, and otherwise 0.
CLIENT_SOURCE = """
import sys
from duckdb_connection import connect_database, duckdb

connection = connect_database()
connection.execute(sys.argv[1])
print("ready", flush=True)
for line in sys.stdin:
    method, table = line.split()
    try:
        if sys.argv[2] == "relation":
            getattr(connection.sql("SELECT 1 AS id"), method)(table)
        elif method == "create":
            connection.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
        else:
            connection.execute(f"INSERT INTO {table} SELECT 1 AS id")
        print(1, flush=True)
    except duckdb.Error:
        print(0, flush=True)
"""


def start_client(deployment):
    attach_sql = (
        f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', "
        "PEER_LISTEN '127.0.0.1:0', TIMEOUT '3s'); USE db"
    )
    method = "execute" if IS_CONTROL else "relation"
    client = subprocess.Popen(
        [DUCKDB_PYTHON_PATH, "-B", "-c", CLIENT_SOURCE, attach_sql, method],
        env=deployment.environment
        | {
            "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH),
            "PYTHONPATH": str(CONNECTION_SCRIPT_PATH.parent),
        },
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    deployment.processes.append(client)
    if client.stdout.readline() != "ready\n":
        exit_with_setup_error("a client exited during its start")
    return client


findings = []
with Deployment() as deployment:
    other = DuckdbProcess(deployment)
    other.run_sql("CREATE TABLE events (c0 INTEGER)")
    client = start_client(deployment)
    success_count = 0
    for index in range(INSERT_COUNT):
        print("insert_into events", file=client.stdin, flush=True)
        other.run_sql(f"ALTER TABLE events RENAME COLUMN c{index} TO c{index + 1}")
        success_count += int(client.stdout.readline())
    [[row_count]] = other.run_sql("SELECT count(*) FROM events")
    print(f"{success_count} of {INSERT_COUNT} inserts succeeded; the table has {row_count} rows")
    if row_count != success_count:
        findings.append(f"{success_count} inserts succeeded, and the table has {row_count} rows")

    for method, table in [("insert_into", "events"), ("create", "copy")]:
        print("insert_into events", file=client.stdin, flush=True)
        client.stdout.readline()
        count_sql = f"SELECT count(*) FROM {table}"
        previous_result = other.try_sql(count_sql)
        set_store_faults(deployment, {"error_before_apply": 1})
        print(method, table, file=client.stdin, flush=True)
        has_succeeded = int(client.stdout.readline())
        client.kill()
        client.wait()
        set_store_faults(deployment, {})
        if has_succeeded and other.try_sql(count_sql) == previous_result:
            findings.append(f"{method} succeeded while the store rejected all writes, and is lost")
        client = start_client(deployment)
report_findings(findings, "each call that has not raised has committed")

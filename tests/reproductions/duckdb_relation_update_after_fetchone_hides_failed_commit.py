#!/usr/bin/env python3
"""B1, B3, DUCK1 and DUCK3: a write that returns without an error has committed.

Two Python processes each read one counter with `fetchone`, which leaves the query open, and then
increment it with `connection.table(...).update(...)`, 40 times. Then one process does so once while
the store rejects all writes. A call that raises is correct. With --control, they use `fetchall`.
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

# For each line with a number, it runs so many updates, and prints how many have not raised.
CLIENT_SOURCE = """
import sys
from duckdb_connection import connect_database, duckdb

connection = connect_database()
connection.execute(sys.argv[1])
print("ready", flush=True)
for line in sys.stdin:
    success_count = 0
    for _ in range(int(line)):
        try:
            getattr(connection.execute("FROM counter"), sys.argv[2])()
            connection.table("counter").update({"value": duckdb.ColumnExpression("value") + 1})
            success_count += 1
        except duckdb.Error:
            pass
    print(success_count, flush=True)
"""


def start_client(deployment):
    attach_sql = (
        f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', "
        "PEER_LISTEN '127.0.0.1:0', TIMEOUT '2s'); USE db"
    )
    method = "fetchall" if IS_CONTROL else "fetchone"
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


def count_successful_updates(clients, update_count):
    for client in clients:
        print(update_count, file=client.stdin, flush=True)
    return sum(int(client.stdout.readline()) for client in clients)


findings = []
with Deployment() as deployment:
    reader = DuckdbProcess(deployment)
    reader.run_sql("CREATE TABLE counter AS SELECT 0 AS value")
    clients = [start_client(deployment) for _ in range(2)]
    success_count = count_successful_updates(clients, 40)
    [[value]] = reader.run_sql("FROM counter")
    if value != success_count:
        findings.append(f"{success_count} increments succeeded, and the counter is {value}")

    set_store_faults(deployment, {"error_before_apply": 1})
    success_count = count_successful_updates(clients[:1], 1)
    clients[0].kill()
    set_store_faults(deployment, {})
    if success_count > 0 and reader.run_sql("FROM counter") == [[value]]:
        findings.append("an increment succeeded while the store rejected all writes, and is lost")
report_findings(findings, "the counter equals the number of successful updates")

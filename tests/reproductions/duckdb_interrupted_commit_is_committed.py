#!/usr/bin/env python3
"""DUCK3 and B3: a COMMIT that fails without `deed_unresolved` has committed nothing.

The store has the latencies of S3. A timer calls `interrupt()` 15 ms after the start of each COMMIT,
as a statement timeout does, and the client repeats a transaction that has failed. With --control,
the timer does not interrupt.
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

TRANSACTION_COUNT = 20
CLIENT_PROGRAM = """
import json, sys, threading
from duckdb_connection import connect_database, duckdb

attach_sql, transaction_count, interrupts = json.loads(sys.argv[1])
errors = {}
with connect_database() as connection:
    connection.execute(attach_sql)
    for payment_id in range(transaction_count):
        insert_sql = f"INSERT INTO db.payments VALUES ({payment_id})"
        connection.execute(f"BEGIN; {insert_sql}")
        timer = threading.Timer(0.015, connection.interrupt if interrupts else lambda: None)
        timer.start()
        try:
            connection.execute("COMMIT")
        except duckdb.Error as error:
            errors[payment_id] = str(error)
        timer.join()
        if payment_id in errors and "deed_unresolved" not in errors[payment_id]:
            try:
                connection.execute("ROLLBACK")
            except duckdb.TransactionException:
                pass
            connection.execute(insert_sql)
print(json.dumps(errors))
"""

with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
    )["endpoint"]
    process = DuckdbProcess(deployment)
    process.run_sql("CREATE TABLE payments (id INT)")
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
            json.dumps([attach_sql, TRANSACTION_COUNT, not IS_CONTROL]),
        ],
        env=deployment.environment
        | {
            "DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH),
            "PYTHONPATH": str(CONNECTION_SCRIPT_PATH.parent),
        },
        capture_output=True,
        text=True,
        timeout=150,
        check=False,
    )
    if client.returncode != 0:
        exit_with_setup_error(f"the client exited with {client.returncode}: {client.stderr}")
    errors = json.loads(client.stdout)
    duplicates = process.run_sql("SELECT id FROM payments GROUP BY id HAVING count(*) > 1")

findings = []
if duplicates:
    findings.append(
        f"{len(duplicates)} of {TRANSACTION_COUNT} COMMIT statements failed with "
        f"{errors.get(str(duplicates[0][0]))!r} but were committed, so their repetition "
        "duplicated the rows"
    )
report_findings(findings, f"no row is duplicated, and {len(errors)} COMMIT statements failed")

#!/usr/bin/env python3
"""DUCK4: the arguments in `deed_unresolved` give the outcome of the rows that the commit had.

An ADBC client ingests and commits two batches. The store is paused during the first commit. The
client resolves each `deed_unresolved` with deed_wait on another connection, but omits the rollback
that docs/duckdb.md requires. With --control, it sends that rollback.
"""

import json
import os
import re
import signal
import subprocess
import sys

if "--client" in sys.argv:
    sys.path[:0] = ["scripts", "tests/engines/duckdb_extension"]
    from native_client import AdbcConnection

    connection = AdbcConnection(sys.argv[2])
    handle, emulator_pid = connection.connection, int(sys.argv[3])
    assert not connection.run_sql("CREATE TABLE t (id INT)")
    assert not connection.call_adbc(
        "ConnectionSetOption", handle, "adbc.connection.autocommit", "false"
    )
    for batch_id in (1, 2):
        ingest_error = connection.ingest_rows(f"SELECT {batch_id}")
        if batch_id == 1:
            os.kill(emulator_pid, signal.SIGSTOP)
        commit_error = connection.call_adbc("ConnectionCommit", handle)
        os.kill(emulator_pid, signal.SIGCONT)
        if commit_error and "--control" in sys.argv:
            assert not connection.call_adbc("ConnectionRollback", handle)
        print(json.dumps([batch_id, ingest_error, commit_error]), flush=True)
    connection.close()
    sys.exit(0)

from _deployment import Deployment, report_findings
from _duckdb_helpers import DUCKDB_PYTHON_PATH, EXTENSION_PATH, DuckdbProcess

findings = []
with Deployment() as deployment:
    options = f"TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}', PEER_LISTEN '127.0.0.1:0'"
    options += ", TIMEOUT '10s'"
    arguments = [f"ATTACH 's3://deed/pool' AS db ({options})", str(deployment.processes[0].pid)]
    output = subprocess.check_output(
        [DUCKDB_PYTHON_PATH, "-B", __file__, "--client", *arguments, *sys.argv[1:]],
        env=deployment.environment | {"DEED_DUCKDB_EXTENSION": str(EXTENSION_PATH)},
        timeout=60,
    )
    reader = DuckdbProcess(deployment)
    for batch_id, ingest_error, commit_error in map(json.loads, output.splitlines()):
        outcome = "refused" if ingest_error or commit_error else "committed"
        if not ingest_error and (match := re.search(r"deed_wait\(.*?\)", commit_error or "")):
            [[outcome]] = reader.run_sql(f"SELECT outcome FROM {match[0]}")
        [[row_count]] = reader.run_sql(f"SELECT count(*) FROM t WHERE id = {batch_id}")
        print(f"batch {batch_id}: {ingest_error=}, {outcome=}, {row_count=}, {commit_error=}"[:260])
        if row_count != int(outcome == "committed"):
            findings.append(f"batch {batch_id} is {outcome}, and has {row_count} rows")
report_findings(findings, "each outcome matches the rows")

#!/usr/bin/env python3
"""B1, B3, DUCK1 and DUCK3: a `duckdb -bail` that exits with 0 has committed its rows.

DuckDB's shell runs `.import` from a named pipe. Before the pipe ends, another process renames a
column, or the store begins to reject all writes. With --control, neither happens. A refusal of the
command, which closes the pipe, is correct.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from _collector import set_store_faults
from _deployment import Deployment, report_findings
from _duckdb_helpers import DUCKDB_PYTHON_PATH, EXTENSION_PATH, IS_CONTROL, DuckdbProcess

ROW_COUNT = 100
# All lines exceed the pipe's buffer, so their write waits for the shell.
LINE = b"x" * 2000 + b"\n"

findings = []
for fault in ("conflict", "outage"):
    with Deployment() as deployment:
        other = DuckdbProcess(deployment)
        other.run_sql("CREATE TABLE events (note VARCHAR)")
        pipe_path = Path(deployment.directory.name, "rows.csv")
        os.mkfifo(pipe_path)
        setup_sql = (
            f"SET autoinstall_known_extensions = false; LOAD '{EXTENSION_PATH}';"
            f"ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, "
            f"ENDPOINT '{deployment.endpoint}', "
            "PEER_LISTEN '127.0.0.1:0', TIMEOUT '3s'); USE db"
        )
        arguments = ["-unsigned", "-bail", "-c", setup_sql, "-c", ".import --csv rows.csv events"]
        shell = subprocess.Popen(
            [DUCKDB_PYTHON_PATH.with_name("duckdb"), *arguments],
            env=deployment.environment,
            cwd=deployment.directory.name,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        deployment.processes.append(shell)
        with contextlib.suppress(BrokenPipeError), pipe_path.open("wb") as pipe:
            pipe.write(LINE * ROW_COUNT)
            pipe.flush()
            if fault == "conflict" and not IS_CONTROL:
                other.run_sql("ALTER TABLE events RENAME note TO remark")
            elif not IS_CONTROL:
                other.process.kill()
                set_store_faults(deployment, {"error_before_apply": 1})
        output = shell.communicate(timeout=120)[0]
        errors = [line for line in output.splitlines() if "level=" not in line]
        set_store_faults(deployment, {})
        [[row_count]] = DuckdbProcess(deployment).run_sql("SELECT count(*) FROM events")
        print(f"{fault}: exit code {shell.returncode}, errors {errors[:1]}, {row_count} rows")
        if shell.returncode == 0 and not errors and row_count != ROW_COUNT:
            findings.append(
                f"{fault}: .import succeeded, and stored {row_count} of {ROW_COUNT} rows"
            )
report_findings(findings, "each successful .import stored its rows")

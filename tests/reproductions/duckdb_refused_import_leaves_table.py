#!/usr/bin/env python3
"""DUCK3 and B3: a refused command commits nothing, so its repetition stores only the file's rows.

The shell imports a CSV file with a header into a new table. After the refusal in autocommit mode,
the command is repeated within BEGIN and COMMIT. With --control, the first attempt is left out.
"""

import subprocess
from pathlib import Path

from _deployment import Deployment, report_findings
from _duckdb_helpers import DUCKDB_PYTHON_PATH, EXTENSION_PATH, IS_CONTROL, DuckdbProcess

IMPORT_COMMAND = ".import --csv users.csv users"


def run_shell(deployment, *commands):
    setup_sql = f"""SET autoinstall_known_extensions = false; LOAD '{EXTENSION_PATH}';
        ATTACH 's3://deed/pool' AS db (TYPE deed, CREATE_POOL, ENDPOINT '{deployment.endpoint}',
            PEER_LISTEN '127.0.0.1:0'); USE db"""
    arguments = [text for command in (setup_sql, *commands) for text in ("-c", command)]
    return subprocess.run(
        [DUCKDB_PYTHON_PATH.with_name("duckdb"), "-unsigned", "-bail", *arguments],
        env=deployment.environment,
        cwd=deployment.directory.name,
        stdin=subprocess.DEVNULL,
        timeout=120,
        check=False,
    ).returncode


findings = []
with Deployment() as deployment:
    reader = DuckdbProcess(deployment)
    Path(deployment.directory.name, "users.csv").write_text("id,name\n1,alice\n")
    if IS_CONTROL or run_shell(deployment, IMPORT_COMMAND) != 0:
        run_shell(deployment, "BEGIN", IMPORT_COMMAND, "COMMIT")
    rows = reader.try_sql("FROM users ORDER BY id")
    if rows != [["1", "alice"]]:
        findings.append(f"the table has {rows} after one successful import")
report_findings(findings, "the table has only the rows of the file")

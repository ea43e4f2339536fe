#!/usr/bin/env python3
"""OUT1, OUT3: an abort in "any namespace that the operation mutates" returns its outcome.

A node of 0.3.0 (in DEED_FORMAT_3_BIN_DIR) commits a rename from `table` to `detached`, and is
replaced by this build. The rename is then aborted in `table`. With --control, this build commits
the rename.
"""

import os
import sys
from pathlib import Path

from _deployment import BIN_DIRECTORY, Deployment, report_findings
from _shards import Connection, fail_setup

older_directory = Path(os.environ.get("DEED_FORMAT_3_BIN_DIR", "")).resolve()
if not (older_directory / "deed").is_file():
    fail_setup("set DEED_FORMAT_3_BIN_DIR")
first_program = (BIN_DIRECTORY if "--control" in sys.argv else older_directory) / "deed"
with Deployment() as deployment:
    options = ["--pool", "s3://deed/pool", "--endpoint", deployment.endpoint]
    options += ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
    node = deployment.start_process([first_program, "node", "--server-id", "server0", *options])
    connection = Connection(node)
    connection.publish_part("table", "moved")
    rename = {"type": "rename", "namespace": "table", "name": "moved", "to_name": "moved"}
    outcome = connection.commit_transaction([rename | {"to_namespace": "detached"}])
    node["process"].terminate()
    node["process"].wait()
    connection = Connection(deployment.start_node("server0"))
    path = f"/v1/namespaces/table/operations/{outcome['operation_id']}"
    outcomes = [
        connection.send_json(method, path)[1].get("outcome") for method in ("DELETE", "GET")
    ]
report_findings(
    [f"the abort and the wait of a committed rename gave {outcomes}"] * ("refused" in outcomes),
    f"the abort and the wait gave {outcomes}",
)

#!/usr/bin/env python3
"""VIEW4: `deed restore --at TIME` gives the state at TIME, or is `expired`.

A table is changed after TIME, and the pool is then upgraded from 0.2. The table's first change
after the upgrade is a drop. With --control, a publish precedes that drop. The programs of 0.2 are
in DEED_PREVIOUS_BIN_DIR.
"""

import datetime
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, start_previous_node, stop_node
from _shards import Connection

with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "server0")
    connection = Connection(node)
    connection.publish_part("table", "old")
    time.sleep(3)
    restore_time = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(3)
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": "old"}])
    connection.publish_part("table", "new")
    stop_node(node)

    connection = Connection(deployment.start_node("server0"))
    if IS_CONTROL:
        connection.publish_part("table", "other")
    connection.commit_transaction([{"type": "drop", "namespace": "table"}])
    result = deployment.run_command("restore", "table", "--at", restore_time, "--to", "restored")
    if result.returncode != 0:
        report_findings([], f"deed restore gave no state: {result.stderr.strip()}")
    names = [part["name"] for part in connection.list_page("restored")["parts"]]
report_findings(
    []
    if names == ["old"]
    else [f"the state at {restore_time} was ['old'], and deed restore succeeded with {names}"],
    "the restored state is that of the given time",
)

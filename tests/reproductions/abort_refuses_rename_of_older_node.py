#!/usr/bin/env python3
"""OUT1, OUT3: an abort in "any namespace that the operation mutates" returns its outcome.

A node of 0.3.0 (in DEED_FORMAT_3_BIN_DIR) commits a rename from `table` to `detached`, and is
replaced by this build. The rename is then aborted in `table`. With --control, this build commits
the rename.
"""

from _deployment import Deployment, report_findings
from _older_node import start_older_node
from _shards import Connection

with Deployment() as deployment:
    node = start_older_node(deployment, "server0")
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

#!/usr/bin/env python3
"""OUT3: any node can abort an operation, in "any namespace that the operation mutates".

A part is renamed from `table` to `detached`, which is the home. The rename is aborted in `table`,
and then more parts are published. With --control, it is aborted in `detached`.
"""

import contextlib
import http.client
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection

abort_namespace = "detached" if "--control" in sys.argv else "table"
with Deployment() as deployment:
    node = deployment.start_node("server0")
    connection = Connection(node)
    abort_count = 0
    with contextlib.suppress(OSError, http.client.HTTPException):
        for index in range(20):
            name = f"part{index}"
            connection.publish_part("table", name)
            rename = {"type": "rename", "namespace": "table", "name": name, "to_name": name}
            outcome = connection.commit_transaction([rename | {"to_namespace": "detached"}])
            abort_count += 1
            connection.send_json(
                "DELETE", f"/v1/namespaces/{abort_namespace}/operations/{outcome['operation_id']}"
            )
            time.sleep(0.2)
    time.sleep(1)
    exit_code = node["process"].poll()
report_findings(
    [f"the node exited with {exit_code} after {abort_count} aborts"] * (exit_code is not None),
    f"the node still runs after {abort_count} aborts",
)

#!/usr/bin/env python3
"""S90: "A request whose call has committed a transaction never" restarts the restore.

Call 1 restores a split table with `before` and `restart`, and its reply is lost. The table gets one
more part. Call 2 restarts the same restore, and a server merges two restored parts. Then call 1 is
retried with its Idempotency-Key. With --control, the table is not split.
"""

import json
import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup, split_namespace, wait_for_logged_cut

is_control = "--control" in sys.argv
with Deployment() as deployment:
    options = () if is_control else ("--split-load", "20")
    nodes = [deployment.start_node(f"server{index}", *options) for index in range(3)]
    Connection(nodes[0]).publish_part("table", "seed")
    if not is_control:
        split_namespace(nodes, "table")
    connection = Connection(nodes[0])
    for name in ("p1", "p2", "p3"):
        connection.publish_part("table", name)
    wait_for_logged_cut(nodes[0], "table")
    before_id = connection.publish_part("table", "mistake")["operation_id"]
    time.sleep(1)
    request = {"to_namespace": "copy", "before": before_id, "prefix": "p"}
    body = json.dumps(request | {"keep_existing": True, "restart": True})

    def send_restore(key):
        return connection.send_json(
            "POST", "/v1/namespaces/table/restores", body, {"Idempotency-Key": key}
        )

    first_key = generate_operation_id()
    for key in (first_key, generate_operation_id()):
        status, report = send_restore(key)
        if status != 200:
            fail_setup(f"the restore got status {status}, {report}")
        connection.publish_part("table", f"later_{key}")
    connection.publish_part("copy", "merged")
    connection.commit_transaction(
        [{"type": "remove", "namespace": "copy", "name": name} for name in ("p1", "p2")]
    )
    status, _ = send_restore(first_key)
    names = [part["name"] for part in connection.list_page("copy")["parts"]]
report_findings(
    [f"the retry of call 1 got {status} and bound merged sources again: {names}"]
    * (names != ["merged", "p3"]),
    f"the retry of call 1 got {status} and bound nothing",
)

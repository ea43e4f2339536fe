#!/usr/bin/env python3
"""GC7, TX9: "If that operation commits later, the node releases it within about a minute."

A transaction is `unresolved` on one node, because that node cannot store its blobs for a moment.
The client stages the same file on a second node, commits the same id there, and removes the part.
With --control, the fault of the first node starts after its blobs are stored.
"""

import os
import time

from _collector import call_node, find_keys_with_text, stage_upload
from _deployment import generate_operation_id, report_findings, wait_until
from _log import IS_CONTROL, LogDeployment, require_setup
from _shards import Connection

MARKER = b"removed-file-content."
FILES = {"data": MARKER * 1000 + os.urandom(3 << 20)}
OPTIONS = ("--gc-interval", "0.5", "--gc-retention", "1")

with LogDeployment() as deployment:
    first_node = deployment.start_client_node("server0", *OPTIONS)
    check_time = time.monotonic() + 85  # The node looks up its uploads every 60 s.
    second_node = deployment.start_client_node("server1", *OPTIONS)
    Connection(first_node).publish_part("table", "first")
    fault = {"client": "server0", "methods": ["PUT"], "error_before_apply": 1}
    if not IS_CONTROL:
        deployment.set_faults(fault)
    upload_id = stage_upload(first_node, "table", FILES)
    if IS_CONTROL:
        wait_until(lambda: find_keys_with_text(deployment, MARKER), "the upload of the blobs")
        time.sleep(1)
        deployment.set_faults(fault)
    operation_id = generate_operation_id()
    put = {"type": "put", "namespace": "table", "name": "part", "upload_id": upload_id}
    status, _ = Connection(first_node).send_transaction([put], operation_id, timeout_ms=500)
    require_setup(status == 504, f"the transaction during the fault got {status}")
    deployment.set_faults()
    connection = Connection(second_node)
    put["upload_id"] = stage_upload(second_node, "table", FILES)
    connection.commit_transaction([put], operation_id)
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": "part"}])
    time.sleep(check_time - time.monotonic())
    keys = find_keys_with_text(deployment, MARKER)
    status, _ = call_node(first_node, "DELETE", f"/v1/namespaces/table/uploads/{upload_id}")
report_findings(
    ["the upload is still staged 80 s after its operation committed"] * (status != 404)
    + [f"{len(keys)} objects still have the removed file"] * bool(keys),
    "the upload was released, and the removed file was deleted",
)

#!/usr/bin/env python3
"""docs/access.md: aborting an operation needs `write`.

A token that can only read `source` restores it to its own namespace. Its Idempotency-Key is the id
of a publish in `source` that has not arrived yet. With --control, the restore has another key.
"""

import json
import sys
from pathlib import Path

from _deployment import Deployment, build_tar, generate_operation_id, report_findings
from _shards import Connection, fail_setup

ACCESS_RULES = """
[tokens.writer]
secret = "writer-secret-0123456789"
write = ["source"]
[tokens.reader]
secret = "reader-secret-0123456789"
read = ["source"]
write = ["copy"]
"""

with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(ACCESS_RULES)
    access_path.chmod(0o600)
    connection = Connection(deployment.start_node("server0", "--access-file", str(access_path)))

    def send_as(token, method, path, body=None, key=None):
        headers = {"Authorization": f"Bearer {token}-secret-0123456789"}
        headers |= {"Idempotency-Key": key} if key else {}
        return connection.send_json(method, f"/v1/namespaces/source/{path}", body, headers)

    archive, operation_id = build_tar({"data": b"1"}), generate_operation_id()
    send_as("writer", "PUT", "parts/first", archive)
    if send_as("reader", "DELETE", f"operations/{operation_id}")[0] != 403:
        fail_setup("the abort with the read token did not get 403")
    revision = send_as("reader", "GET", "parts")[1]["revision"]
    restore_key = generate_operation_id() if "--control" in sys.argv else operation_id
    body = json.dumps({"to_namespace": "copy", "revision": revision})
    restore_status, _ = send_as("reader", "POST", "restores", body, restore_key)
    status, _ = send_as("writer", "PUT", "parts/second", archive, operation_id)
    wait_status, _ = send_as("writer", "GET", f"operations/{operation_id}")
report_findings(
    [f"after a restore ({restore_status}), the publish got {status} and its wait {wait_status}"]
    * (status != 200),
    "the publish has committed",
)

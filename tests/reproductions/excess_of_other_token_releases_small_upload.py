#!/usr/bin/env python3
"""TX9 and TX12: a node releases no upload of a token that has staged less than the requesting one.

On a node with a memory-limit of 256 MiB, one token finishes an open upload of 500 files with 5 MB
in all. Then another token finishes two uploads of 8,000 files with paths of 1,000 bytes each.
35 s after its upload, the first token commits. With --control, the other token sends archives.
"""

import json
import os
import sys
import time
from pathlib import Path

from _deployment import Deployment, build_tar, report_findings
from _shards import Connection, fail_setup

ACCESS_FILE = """
[tokens.first]
secret = "first-secret-0123456789"
write = ["first"]
[tokens.second]
secret = "second-secret-0123456789"
write = ["second"]
"""


def send_as(token, connection, method, path, body=None, **query):
    headers = {"Authorization": f"Bearer {token}-secret-0123456789"}
    return connection.send_json(method, f"/v1/namespaces/{token}/{path}", body, headers, **query)


def require_success(reply):
    if reply[0] != 200:
        fail_setup(f"status {reply[0]}: {reply[1]}")
    return reply[1]


def finish_open_upload(token, connection, files):
    upload_id = require_success(send_as(token, connection, "POST", "open-uploads"))["upload_id"]
    put_numbers = [
        require_success(
            send_as(token, connection, "PUT", f"uploads/{upload_id}/files/{path}", content)
        )["put_number"]
        for path, content in files.items()
    ]
    body = json.dumps({"put_numbers": put_numbers})
    require_success(send_as(token, connection, "POST", f"uploads/{upload_id}", body))
    return upload_id


with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(ACCESS_FILE)
    access_path.chmod(0o600)
    node = deployment.start_node(
        "server0", "--access-file", str(access_path), "--memory-limit", "256MiB"
    )
    connection = Connection(node)
    small_files = {f"column_{index}.bin": os.urandom(10000) for index in range(500)}
    upload_id = finish_open_upload("first", connection, small_files)
    commit_time = time.monotonic() + 35
    wide_files = {f"{index:01000}": b"x" for index in range(8000)}
    for _ in range(2):
        if "--control" in sys.argv:
            send_as("second", Connection(node), "POST", "uploads", build_tar(wide_files))
        else:
            finish_open_upload("second", connection, wide_files)
    time.sleep(max(2, commit_time - time.monotonic()))
    mutation = {"type": "put", "namespace": "first", "name": "part", "upload_id": upload_id}
    status, outcome = connection.send_json(
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": [mutation]}),
        {"Authorization": "Bearer first-secret-0123456789"},
    )
report_findings(
    [f"the commit of the token with the smaller share got {status}, {outcome.get('reason')}"]
    * (status != 200),
    "the upload of the token with the smaller share was committed",
)

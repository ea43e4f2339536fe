#!/usr/bin/env python3
"""TX12: abandoned uploads block a node for at most 30 s.

One token opens three uploads on a node with a memory-limit of 256 MiB, sends 10,000 files with
paths of 1,000 bytes to each, finishes them, and exits before its commit. 35 s later, another token
publishes and stages a part of 1 MiB. With --control, the first token deletes its uploads.
With --default-limit, the node has default settings, and there are six uploads of 65,000 files.
"""

import json
import os
import sys
import time
from pathlib import Path

from _deployment import Deployment, build_tar, report_findings
from _shards import Connection, fail_setup

HAS_DEFAULT_LIMIT = "--default-limit" in sys.argv
UPLOAD_COUNT, FILE_COUNT = (6, 65000) if HAS_DEFAULT_LIMIT else (3, 10000)
PATH_BYTES = 1000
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


with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(ACCESS_FILE)
    access_path.chmod(0o600)
    limit_options = [] if HAS_DEFAULT_LIMIT else ["--memory-limit", "256MiB"]
    node = deployment.start_node("server0", "--access-file", str(access_path), *limit_options)
    connection = Connection(node)
    targets = [
        "uploads/"
        + require_success(send_as("first", connection, "POST", "open-uploads"))["upload_id"]
        for _ in range(UPLOAD_COUNT)
    ]
    for target in targets:
        put_numbers = [
            require_success(
                send_as("first", connection, "PUT", f"{target}/files/{index:0{PATH_BYTES}}", b"x")
            )["put_number"]
            for index in range(FILE_COUNT)
        ]
        body = json.dumps({"put_numbers": put_numbers})
        require_success(send_as("first", connection, "POST", target, body))
    if "--control" in sys.argv:
        for target in targets:
            require_success(send_as("first", connection, "DELETE", target))
    time.sleep(35)

    findings = []
    for method, path in [("PUT", "parts/part"), ("POST", "uploads")]:
        archive = build_tar({"data": os.urandom(1 << 20)})
        try:
            status, reply = send_as(
                "second", Connection(node), method, path, archive, timeout_ms=10000
            )
        except OSError as error:
            status, reply = None, repr(error)
        if status != 200:
            findings.append(f"{method} {path} of 1 MiB got {status}: {reply}")
report_findings(findings, "the other token published and staged its part")

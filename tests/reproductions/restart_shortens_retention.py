#!/usr/bin/env python3
"""While the server with the greatest gc-retention restarts, the others delete the versions that its
period protects.

With --control, that server keeps running.
"""

import os
import sys
import time

from _deployment import Deployment, report_findings, send_request
from _history import publish_files

SHORT_OPTIONS = ["--gc-interval", "0.5", "--gc-retention", "1"]
LONG_OPTIONS = ["--gc-interval", "0.5", "--gc-retention", "3600"]

with Deployment() as deployment:
    reader, writer = (
        deployment.start_node("reader", *LONG_OPTIONS),
        deployment.start_node("writer", *SHORT_OPTIONS),
    )
    time.sleep(5)
    content = os.urandom(3 << 20)
    version = publish_files(writer, "table", "part", {"data": content})["parts"][0]["version"]
    publish_files(writer, "table", "part", {"data": b"new"}, overwrite="true")
    time.sleep(3)
    if "--control" not in sys.argv:
        reader["process"].terminate()
        reader["process"].wait()
    time.sleep(15)
    if "--control" not in sys.argv:
        reader = deployment.start_node("reader", *LONG_OPTIONS)
    time.sleep(3)
    status, body = send_request(
        reader["url"], "GET", f"/v1/namespaces/table/parts/part/files/data?version={version}"
    )
    report_findings(
        [
            f"status {status} 21 s after the replacement, with a gc-retention of 3600 s: "
            f"{body[:200].decode().strip()}"
        ]
        if body != content
        else [],
        "the replaced version is readable",
    )

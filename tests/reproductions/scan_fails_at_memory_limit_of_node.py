#!/usr/bin/env python3
"""CLI8: `deed scan --node` prints the files of every part.

The table has 120 parts of 600 KB, and the node a memory-limit of 256 MiB. With --control, that
limit is 2 GiB.
"""

import os

from _clients import IS_CONTROL, deedstore, require_committed, run_deed
from _deployment import Deployment, report_findings

with Deployment() as deployment:
    node = deployment.start_node("server", "--memory-limit", "2GiB" if IS_CONTROL else "256MiB")
    client = deedstore.Client(node["url"], token="")
    contents = [os.urandom(600_000) for _ in range(120)]
    for index, content in enumerate(contents):
        require_committed(client.publish("events", f"part_{index:03}", {"data": content}))
    scan = run_deed(deployment, "scan", "events", "data", "--node", node["url"])
summary = f"deed scan exits with {scan.returncode} after {len(scan.stdout)} bytes: {scan.stderr}"
report_findings([summary] * (scan.stdout != b"".join(contents)), summary)

#!/usr/bin/env python3
"""A greater `gc-retention` has no effect until a round commits, so none while the collector is
paused.

With --control, one round commits before the pause.
"""

import sys
import time

from _deployment import Deployment, report_findings, send_request, wait_until
from _history import commit_mutations, publish_files

with Deployment() as deployment:
    writer = deployment.start_node("writer", "--gc-retention", "1", "--gc-interval", "0.5")
    version = publish_files(writer, "table", "a", {"data": b"a"})["parts"][0]["version"]
    wait_until(lambda: deployment.get_committed_round() > 0, "the first round")
    if "--control" not in sys.argv:
        deployment.run_command("gc", "pause")
    deployment.run_command("settings", "set", "--gc-retention", "3600")
    reader = deployment.start_node("reader", "--gc-retention", "3600", "--gc-interval", "0.5")
    if "--control" in sys.argv:
        deployment.run_command("gc", "run", "--rounds", "2")
        deployment.run_command("gc", "pause")
    commit_mutations(writer, {"type": "remove", "namespace": "table", "name": "a"})
    time.sleep(3)  # Exceeds the retention period of "writer".
    status, body = send_request(
        reader["url"], "GET", f"/v1/namespaces/table/parts/a/files/data?version={version}"
    )
    report_findings(
        []
        if status == 200
        else [
            f"a server with a retention of 3,600 s got {status} after 3 s: {body.decode().strip()}"
        ],
        "the removed version is readable",
    )

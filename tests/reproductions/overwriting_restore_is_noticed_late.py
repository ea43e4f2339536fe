#!/usr/bin/env python3
"""POOL2: a writing node whose pool is restored without over 0.5 s of its writes stops within 1 s.

The copy is taken while the node is stopped, as the manual demands, so it lacks the node's later
log. The restore writes the copy over the pool and deletes nothing, like `aws s3 cp --recursive`.
With --control, it also deletes the objects that the copy lacks. With --paused, the collector was
paused for the copy.
"""

import sys
import time

from _deployment import publish_part, read_part, report_findings, send_request
from _log import IS_CONTROL, LogDeployment, require_setup, stop_node

with LogDeployment() as deployment:
    node = deployment.start_node("server-a")
    require_setup(publish_part(node, "events", "old_part", b"old")[0] == 200, "the publish failed")
    if "--paused" in sys.argv:
        deployment.run_checked_command("gc", "pause")
    stop_node(node)
    copy = deployment.download_objects("pool/")

    node = deployment.start_node("server-a")
    for index in range(40):
        require_setup(
            publish_part(node, "events", f"before_{index}", b"x")[0] == 200, "a publish failed"
        )
        time.sleep(0.125)
    for key in set(deployment.list_keys("pool/")) - set(copy) if IS_CONTROL else ():
        deployment.send_store_request("DELETE", key)
    for key, content in copy.items():
        deployment.send_store_request("PUT", key, content)
    restore_time = time.monotonic()

    time.sleep(1.5)
    acknowledged_names, last_time = [], restore_time
    while time.monotonic() < restore_time + 60:
        name = f"after_{len(acknowledged_names)}"
        if publish_part(node, "events", name, b"x")[0] != 200:
            break
        acknowledged_names.append(name)
        last_time = time.monotonic()
        time.sleep(0.1)
    health_status = send_request(node["url"], "GET", "/healthz")[0]
    stop_node(node)

    findings = []
    if acknowledged_names:
        node = deployment.start_node("server-a")
        statuses = [read_part(node, "events", name)[0] for name in acknowledged_names]
        findings.append(
            f"the node acknowledged {len(acknowledged_names)} parts from 1.5 s to "
            f"{last_time - restore_time:.1f} s after the restore (/healthz then "
            f"{health_status}); after "
            f"its restart, {statuses.count(404)} of them are not_found"
        )
    report_findings(findings, "the node acknowledged nothing later than 1.5 s after the restore")

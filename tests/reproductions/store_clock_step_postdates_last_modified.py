#!/usr/bin/env python3
"""GW5: the commit time of a part is within a few seconds of its commit.

The store's clock is 600 s ahead for 5 s, while a running node, whose clock is right, commits parts.
With --control, the store's clock stays right. Needs cc.
"""

import time

from _deployment import Deployment, report_findings
from _shards import Connection
from _stores_helpers import IS_CONTROL, FakeClock

with Deployment() as deployment:
    clock = FakeClock(deployment, "store")
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        clock.environment,
    )["endpoint"]
    connection = Connection(deployment.start_node("server0"))
    connection.publish_part("table", "first")
    clock.set_offset(0 if IS_CONTROL else 600)
    for index in range(10):
        connection.publish_part("table", f"part{index}")
        time.sleep(0.5)
    clock.set_offset(0)
    max_time_ms = max(part["commit_time_ms"] for part in connection.list_page("table")["parts"])
    lead_s = round(max_time_ms / 1000 - time.time())
report_findings([f"a commit time is {lead_s} s ahead"] * (lead_s > 3), "the commit times are right")

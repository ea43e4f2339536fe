#!/usr/bin/env python3
"""TTL2, TTL3: one wrong clock does not end a TTL early.

The store's clock is 10 minutes behind while a node starts and commits a deduplication marker with a
ttl_ms of 5 minutes, and is then corrected. The node's clock is always right, and the leader does
not change. With --control, the store's clock is always right. Needs cc.
"""

import time

from _deployment import Deployment, report_findings
from _shards import Connection
from _stores_helpers import IS_CONTROL, FakeClock, create_marker

TTL_MS = 300_000

findings = []
with Deployment() as deployment:
    clock = FakeClock(deployment, "store")
    clock.set_offset(0 if IS_CONTROL else -600)
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"],
        clock.environment,
    )["endpoint"]
    connection = Connection(deployment.start_node("server0"))
    marker = create_marker("table", "block", TTL_MS)
    start_time = time.monotonic()
    connection.commit_transaction([marker])
    time.sleep(2)
    clock.set_offset(0)
    while time.monotonic() < start_time + 15:
        if connection.send_transaction([marker])[0] == 200:
            lifetime_ms = round(1000 * (time.monotonic() - start_time))
            findings.append(
                f"a duplicate committed {lifetime_ms} ms after a marker with a ttl_ms of {TTL_MS}"
            )
            break
        time.sleep(0.1)
report_findings(findings, "the marker refused all duplicates")

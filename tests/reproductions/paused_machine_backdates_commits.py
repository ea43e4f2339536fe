#!/usr/bin/env python3
"""TTL2, VIEW4: a leader with stopped clocks shortens no TTL, and selects no later state.

A node is paused for 20 s like a virtual machine, so that its wall clock and its monotonic clock are
both 20 s behind afterwards. The store's clock is always right. The node then commits a removal and
a marker with a ttl_ms of 15,000, and is restarted with a correct clock. With --control, its clocks
advance during the pause. Needs cc.
"""

import datetime
import time

from _deployment import Deployment, report_findings
from _shards import Connection
from _stores_helpers import IS_CONTROL, FakeClock, create_marker, pause_machine, stop_node

PAUSE_S = 20
TTL_MS = 15000
MAX_ERROR_MS = 3000

findings = []
with Deployment() as deployment:
    clock = FakeClock(deployment, "node")
    node = deployment.start_node("server0", environment=clock.environment)
    Connection(node).publish_part("table", "kept")
    Connection(node).publish_part("table", "removed")
    time.sleep(2)
    pause_machine(node, clock, PAUSE_S, stops_clocks=not IS_CONTROL)
    restore_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=2)
    time.sleep(6)  # The node gets many replies with the store's time.

    connection = Connection(node)
    connection.commit_transaction([{"type": "remove", "namespace": "table", "name": "removed"}])
    marker = create_marker("markers", "block", TTL_MS)
    start_time = time.time()
    connection.commit_transaction([marker])

    stop_node(node)
    connection = Connection(deployment.start_node("server0"))
    while time.time() < start_time + (TTL_MS - MAX_ERROR_MS) / 1000:
        if connection.send_transaction([marker])[0] == 200:
            lifetime_ms = round(1000 * (time.time() - start_time))
            findings.append(
                f"a duplicate committed {lifetime_ms} ms after a marker with a ttl_ms of {TTL_MS}"
            )
            break
        time.sleep(0.1)

    time_text = restore_time.isoformat(timespec="milliseconds")
    result = deployment.run_command("restore", "table", "--at", time_text, "--to", "restored")
    print(f"deed restore exited with {result.returncode}: {result.stdout} {result.stderr}")
    if result.returncode == 0:
        names = [part["name"] for part in connection.list_page("restored")["parts"]]
        if names != ["kept", "removed"]:
            findings.append(f"deed restore --at a time 8 s before a removal restored only {names}")
report_findings(findings, "the TTL and the restore follow the store's clock")

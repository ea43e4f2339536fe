#!/usr/bin/env python3
"""TTL2, TX13, VIEW4: one wrong clock shortens no TTL, and selects no wrong state for a restore.

A node is paused for 20 s like a virtual machine, with its wall clock and its monotonic clock. A
transaction that has waited meanwhile removes a part and puts a marker with a ttl_ms of 15,000. The
node is killed as soon as it has acknowledged that transaction, and restarted with a correct clock.
With --control, it is killed 1.5 s later. Needs cc.
"""

import datetime
import threading
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup
from _stores_helpers import IS_CONTROL, FakeClock, create_marker, pause_machine

PAUSE_S = 20
TTL_MS = 15000
MAX_ERROR_MS = 3000

findings = []
with Deployment() as deployment:
    clock = FakeClock(deployment, "node")
    node = deployment.start_node("server0", environment=clock.environment)
    connection = Connection(node)
    connection.publish_part("table", "kept")
    connection.publish_part("table", "removed")
    time.sleep(2)
    marker = create_marker("table", "marker", TTL_MS)
    pause = threading.Thread(target=pause_machine, args=(node, clock, PAUSE_S, True))
    pause.start()
    time.sleep(PAUSE_S - 8)
    restore_time = datetime.datetime.now(datetime.UTC)
    time.sleep(7.5)
    start_time = time.time()
    connection.commit_transaction(
        [{"type": "remove", "namespace": "table", "name": "removed"}, marker]
    )
    time.sleep(1.5 if IS_CONTROL else 0)
    node["process"].kill()
    node["process"].wait()
    pause.join()

    connection = Connection(deployment.start_node("server0"))
    while time.time() < start_time + (TTL_MS - MAX_ERROR_MS) / 1000:
        status, outcome = connection.send_transaction([marker])
        if status == 200:
            lifetime_ms = round(1000 * (time.time() - start_time))
            findings.append(
                f"a duplicate committed {lifetime_ms} ms after a marker with a ttl_ms of {TTL_MS}"
            )
            break
        if status != 412:
            fail_setup(f"the duplicate got status {status}, {outcome}")
        time.sleep(0.1)

    time_text = restore_time.isoformat(timespec="milliseconds")
    result = deployment.run_command("restore", "table", "--at", time_text, "--to", "restored")
    print(f"deed restore exited with {result.returncode}: {result.stderr}")
    if result.returncode == 0:
        names = [part["name"] for part in connection.list_page("restored")["parts"]]
        if names != ["kept", "removed"]:
            findings.append(f"deed restore --at a time 7 s before a removal restored {names}")
report_findings(findings, "the TTL and the restore follow the store's clock")

#!/usr/bin/env python3
"""OUT4: an outcome is kept for `receipt-retention`, and one wrong clock does not shorten that.

A node whose clock is a minute behind generates the id of a removal, and forwards it to a leader.
The clocks of the leader, the store and the client are right. `receipt-retention` is 20 s, so that
the script is short. With --control, all clocks are right. Needs cc.
"""

import json
import time

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup
from _stores_helpers import IS_CONTROL, FakeClock

RETENTION_S = 20
OPTIONS = ("--receipt-retention", str(RETENTION_S))

findings = []
with Deployment() as deployment:
    leader = deployment.start_node("leader", *OPTIONS)
    clock = FakeClock(deployment, "forwarder")
    clock.set_offset(0 if IS_CONTROL else -60)
    forwarder = deployment.start_node("forwarder", *OPTIONS, environment=clock.environment)
    connection = Connection(leader)
    connection.publish_part("other", "part")
    time.sleep(1.3 * RETENTION_S)  # A process expires no receipt before it has served this long.
    connection.publish_part("table", "part")
    body = json.dumps({"mutations": [{"type": "remove", "namespace": "table", "name": "part"}]})
    start_time = time.monotonic()
    status, outcome = Connection(forwarder).send_json("POST", "/v1/transactions", body)
    if status != 200:
        fail_setup(f"the removal got status {status}, {outcome}")
    while time.monotonic() < start_time + RETENTION_S / 2:
        status, reply = connection.send_json(
            "POST", "/v1/transactions", body, {"Idempotency-Key": outcome["operation_id"]}
        )
        if status != 200:
            findings.append(
                f"{time.monotonic() - start_time:.1f} s after the commit, with a receipt-retention "
                f"of {RETENTION_S} s, its retry got {status} {reply.get('reason')}"
            )
            break
        time.sleep(0.2)
report_findings(findings, "each retry returned the first outcome")

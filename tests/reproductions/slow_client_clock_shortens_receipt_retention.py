"""OUT4: an outcome is kept for `receipt-retention`, and one wrong clock does not shorten that.

A client whose clock is a minute behind creates the id of a removal. The clocks of the node and the
store are right. `receipt-retention` is 20 s. With --control, the client's clock is right too.
"""

import json
import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup

RETENTION_S = 20

findings = []
with Deployment() as deployment:
    connection = Connection(
        deployment.start_node("server", "--receipt-retention", str(RETENTION_S))
    )
    connection.publish_part("other", "part")
    time.sleep(1.3 * RETENTION_S)  # A process expires no receipt before it has served this long.
    connection.publish_part("table", "part")
    body = json.dumps({"mutations": [{"type": "remove", "namespace": "table", "name": "part"}]})
    headers = {"Idempotency-Key": generate_operation_id(0 if "--control" in sys.argv else -60)}
    start_time = time.monotonic()
    status, outcome = connection.send_json("POST", "/v1/transactions", body, headers)
    if status != 200:
        fail_setup(f"the removal got status {status}, {outcome}")
    while not findings and time.monotonic() < start_time + RETENTION_S / 2:
        time.sleep(0.2)
        status, reply = connection.send_json("POST", "/v1/transactions", body, headers)
        if status != 200:
            findings.append(
                f"{time.monotonic() - start_time:.1f} s after the commit, with a receipt-retention "
                f"of {RETENTION_S} s, its retry got {status} {reply.get('reason')}"
            )
report_findings(findings, "each retry returned the first outcome")

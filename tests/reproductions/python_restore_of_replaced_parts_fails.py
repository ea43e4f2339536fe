#!/usr/bin/env python3
"""Without any fault, `Client.restore` of 1,000 replaced parts fails with `precondition_failed`
(VIEW6, HTTP6, PY2).

One request copies a whole page, which outlasts the client's try, so the retry races the first
request. With `--control`, the client has a `try_timeout_s` of 150 s.
"""

import os
import time

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

PART_COUNT = 1000

with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "2"]
    )["endpoint"]
    node = deployment.start_node("server-0")
    client = deedstore.Client(
        node["url"], **({"timeout_s": 150, "try_timeout_s": 150} if IS_CONTROL else {})
    )
    names = [f"part_{index:04}" for index in range(PART_COUNT)]
    require_committed(client.publish("templates", "part", {"data": os.urandom(1_500_000)}))
    require_committed(
        client.commit(
            deedstore.Clone("templates", "part", name, to_namespace="events") for name in names
        )
    )
    removal = require_committed(client.commit(deedstore.Remove("events", name) for name in names))
    start_time = time.monotonic()
    try:
        client.restore("events", "recovered", before=removal.operation_id)
        findings = []
    except deedstore.DeedError as error:
        findings = [
            "a restore into an unused namespace raises after "
            f"{time.monotonic() - start_time:.0f} s: {error}"
        ]
    report_findings(findings, f"the restore succeeded in {time.monotonic() - start_time:.0f} s")

#!/usr/bin/env python3
"""A reloaded `bytes-per-second` applies from the next request.

A token with 1,000 bytes a second publishes 4 MB. The operator raises its limit to 1 GB a second,
and reloads. With --control, the token has that limit from the start.
"""

import os
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL
from _gateway_helpers import ApiClient, reload_credentials, write_access_file

ACCESS_FILE = """
[tokens.prometheus]
secret = "monitor-secret"
monitor = true

[tokens.ingest]
secret = "ingest-secret"
write-names = ["events"]
bytes-per-second = {}
"""
RAISED_LIMIT = 1_000_000_000

with Deployment() as deployment:
    access_path = write_access_file(
        deployment, ACCESS_FILE.format(RAISED_LIMIT if IS_CONTROL else 1000)
    )
    node = deployment.start_node("server", "--access-file", access_path)
    client = ApiClient(node, "ingest-secret")
    client.publish_part("events", "all_1_1_0", os.urandom(4_000_000))
    access_path.write_text(ACCESS_FILE.format(RAISED_LIMIT))
    reload_credentials(node, ApiClient(node, "monitor-secret"))
    time.sleep(5)
    status, reply = client.send_request("GET", "/v1/namespaces/events/parts/all_1_1_0/files/data")
report_findings(
    [] if status == 200 else [f"5 s after the reload, a read gets {status}: {reply['message']}"],
    "the read got 200",
)

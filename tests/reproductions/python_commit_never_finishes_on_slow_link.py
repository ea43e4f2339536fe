#!/usr/bin/env python3
"""On a link of 2 MiB/s to a healthy store, Client.commit of a 64 MiB Put never finishes.

Each try ends after try_timeout_s although its upload makes progress. The client then releases the
upload, which cancels all its transfers, and stages it again. The transfer needs 32 s.

With --control, Client.publish sends the same part over the same link.
"""

import os
import time

from _clients import IS_CONTROL, deedstore
from _deployment import Deployment, report_findings
from gateway_slow_link_fails_uploads import SlowLink

with Deployment() as deployment:
    link = SlowLink(deployment.endpoint)
    deployment.endpoint = link.url
    client = deedstore.Client(deployment.start_node("db-1")["url"], timeout_s=90)
    files = {"data": os.urandom(64 << 20)}
    start_time = time.monotonic()
    outcome = (
        client.publish("events", "merged", files)
        if IS_CONTROL
        else client.commit([deedstore.Put("events", "merged", files)])
    )
    summary = f"after {time.monotonic() - start_time:.0f} s and {link.sent_bytes >> 20} MiB"
    report_findings(
        [] if isinstance(outcome, deedstore.Committed) else [f"{outcome} {summary}"],
        f"committed {summary}",
    )

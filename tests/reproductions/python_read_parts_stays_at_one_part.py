#!/usr/bin/env python3
"""`read_parts` must continue at its normal speed after a short outage.

A proxy closes each new connection for 4 s, as a load balancer does while its node restarts.
--control has no outage.
"""

import os
import threading
import time

from _backup import IS_CONTROL, OperatorDeployment, put_parts, run_main
from _clients import TcpProxy, deedstore
from _deployment import report_findings

PART_COUNT = 1500
OUTAGE_S = 4
MAX_DURATION_S = 20


def main():
    with OperatorDeployment("s3") as deployment:
        writer = deployment.start_node("a")
        put_parts(
            writer, "t", {f"p{index:05}": {"data": os.urandom(100)} for index in range(PART_COUNT)}
        )
        proxy = TcpProxy(deployment.start_node("b")["url"])
        client = deedstore.Client(proxy.url)
        parts = list(client.list_parts("t"))
        if not IS_CONTROL:
            proxy.disconnect()
            threading.Timer(OUTAGE_S, proxy.reconnect).start()
        start_time = time.monotonic()
        contents = client.read_parts(parts, ["data"])
        duration_s = time.monotonic() - start_time
        summary = f"reading {len(contents)} parts took {duration_s:.1f} s"
        report_findings([summary] * (duration_s > MAX_DURATION_S), summary)


run_main(main)

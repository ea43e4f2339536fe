#!/usr/bin/env python3
"""DeedPublishLatencyHigh must fire while inserts through an upload and a `put` take over a second.

With --control, the same parts are published with PUT NS/parts/NAME.
"""

import json
import sys
import time

from _deployment import Deployment, build_tar, publish_part, report_findings, send_request
from _user import exit_with_setup_error, get_firing_alerts, scrape_nodes


def insert_part(name):
    """Returns the latency in seconds."""
    start_time = time.monotonic()
    if "--control" in sys.argv:
        status, _ = publish_part(node, "table", name, b"content")
    else:
        _, body = send_request(
            node["url"], "POST", "/v1/namespaces/table/uploads", build_tar({"data": b"content"})
        )
        mutation = {
            "type": "put",
            "namespace": "table",
            "name": name,
            "upload_id": json.loads(body)["upload_id"],
        }
        status, _ = send_request(
            node["url"], "POST", "/v1/transactions", json.dumps({"mutations": [mutation]})
        )
    if status != 200:
        exit_with_setup_error(f"the insert of {name} returned status {status}")
    return time.monotonic() - start_time


with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
    )["endpoint"]
    node = deployment.start_node("server-0")
    insert_part("first")
    healthy_scrape = scrape_nodes([node])
    send_request(
        deployment.endpoint,
        "PUT",
        "/_emulator/faults",
        b'{"latency_multiplier": 60, "methods": ["PUT"]}',
    )
    insert_part("second")
    first_scrape = scrape_nodes([node])
    latencies = sorted(insert_part(f"part_{index}") for index in range(12))
    last_scrape = scrape_nodes([node])
    if latencies[-3] < 1.1:
        exit_with_setup_error(f"the inserts were not slow: {latencies}")
    alerts = get_firing_alerts(healthy_scrape, first_scrape, last_scrape)
    sample_count = last_scrape[1]["server-0"]["deed_publish_duration_seconds_count"]
    summary = (
        f"inserts took {latencies[6]:.1f} s at the median and up to {latencies[-1]:.1f} s; "
        f"deed_publish_duration_seconds_count is {sample_count:.0f}; firing alerts: {alerts}"
    )
    report_findings([] if "DeedPublishLatencyHigh" in alerts else [summary], summary)

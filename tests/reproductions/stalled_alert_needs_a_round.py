#!/usr/bin/env python3
"""DeedCollectorStalled must fire if every node has `no-gc` while garbage accumulates.

With --control, `deed gc run` commits rounds once before the stall.
"""

import os
import sys

from _deployment import Deployment, publish_part, report_findings, send_request
from _user import exit_with_setup_error, get_firing_alerts, scrape_nodes


def create_garbage():
    for index in range(10):
        if publish_part(node, "table", f"part_{index}", os.urandom(2 << 20))[0] != 200:
            exit_with_setup_error("a publish was not committed")
        if (
            send_request(node["url"], "DELETE", f"/v1/namespaces/table/parts/part_{index}")[0]
            != 200
        ):
            exit_with_setup_error("a removal was not committed")


with Deployment() as deployment:
    node = deployment.start_node("server-0", "--no-gc")
    healthy_scrape = scrape_nodes([node])
    create_garbage()
    if "--control" in sys.argv and deployment.run_command("gc", "run").returncode != 0:
        exit_with_setup_error("deed gc run failed")
    first_scrape = scrape_nodes([node])
    create_garbage()
    last_scrape = scrape_nodes([node])
    alerts = get_firing_alerts(healthy_scrape, first_scrape, last_scrape)
    status_line = next(
        line
        for line in deployment.run_command("status").stdout.splitlines()
        if "collector:" in line
    )
    summary = (
        f"no node collects 40 MiB of removed parts; firing alerts: {alerts}; deed status "
        f'prints "{status_line}"'
    )
    report_findings([] if any("Collector" in alert for alert in alerts) else [summary], summary)

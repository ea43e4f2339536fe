#!/usr/bin/env python3
"""A rule of ops/alerts.yml must fire while a lost checkpoint, binding or gc/state makes calls fail.

With --control, the same objects are overwritten with garbage instead of deleted.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, publish_part, read_part, report_findings
from _user import exit_with_setup_error, get_firing_alerts, scrape_nodes

KEY_PATTERNS = {
    "checkpoint": "/checkpoints/",
    "binding": "pool/namespaces/",
    "gc/state": "pool/gc/state",
}


def read_repeatedly(node, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        response = read_part(node, "table", "part")
        time.sleep(0.2)
    return response


def check_damage(kind):
    with Deployment() as deployment:
        node = deployment.start_node("server-0")
        if publish_part(node, "table", "part", b"content")[0] != 200:
            exit_with_setup_error("the publish was not committed")
        node["process"].terminate()
        node["process"].wait()
        keys = [key for key in deployment.list_keys("pool/") if KEY_PATTERNS[kind] in key]
        node = deployment.start_node("server-0")
        healthy_scrape = scrape_nodes([node])
        for key in keys:
            if "--control" in sys.argv:
                deployment.send_store_request("PUT", key, b"garbage" * 30)
            else:
                deployment.send_store_request("DELETE", key)
        read_repeatedly(node, 5)
        first_scrape = scrape_nodes([node])
        # The interval covers a collector round, in case the round reports the damage.
        status, body = read_repeatedly(node, 70)
        alerts = get_firing_alerts(healthy_scrape, first_scrape, scrape_nodes([node]))
        error = (
            deployment.run_command("gc", "status").stderr if kind == "gc/state" else body.decode()
        )
        print(f"{kind}: read status {status}; alerts {alerts}; {error.strip()}")
        return f"no alert fires for the lost {kind}" if "corrupt" in error and not alerts else None


with ThreadPoolExecutor() as executor:
    findings = list(filter(None, executor.map(check_damage, KEY_PATTERNS)))
report_findings(findings, "an alert fired for each damaged object that made calls fail")

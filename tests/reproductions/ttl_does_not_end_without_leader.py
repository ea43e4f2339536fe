#!/usr/bin/env python3
"""TTL2: a server removes a part `ttl_ms` after its commit, usually within 3 s.

Each trial binds a deduplication marker with a TTL of 2 s. The pool's only server is then restarted
gracefully, or the leader among three is killed. The same block is inserted again 15 s after the end
of the TTL. With --control, no server stops.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, generate_operation_id, report_findings, send_request

IS_CONTROL = "--control" in sys.argv
TTL_S = 2
DELAY_S = 15


def put_marker(node):
    marker = {
        "type": "put",
        "namespace": "t",
        "name": "block",
        "empty": True,
        "ttl_ms": 1000 * TTL_S,
    }
    _, body = send_request(
        node["url"],
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": [marker]}),
        {"Idempotency-Key": generate_operation_id()},
    )
    outcome = json.loads(body)
    return outcome.get("reason", outcome["outcome"])


def run_trial(fault):
    with Deployment() as deployment:
        node_count = 3 if fault == "kill" else 1
        nodes = [deployment.start_node(f"server-{index}") for index in range(node_count)]
        if put_marker(nodes[0]) != "committed":
            print("SETUP ERROR: the first marker has not committed")
            sys.exit(2)
        if not IS_CONTROL and fault == "kill":
            nodes[0]["process"].kill()
        elif not IS_CONTROL:
            nodes[0]["process"].terminate()
            nodes[0]["process"].wait()
            nodes[0] = deployment.start_node("server-0")
        time.sleep(TTL_S + DELAY_S)
        return put_marker(nodes[-1])


with ThreadPoolExecutor() as executor:
    faults = ["restart", "kill"]
    results = dict(zip(faults, executor.map(run_trial, faults), strict=True))
print(results)
findings = [
    f"after a {fault}, an insert {DELAY_S} s after the end of the TTL gets {result}"
    for fault, result in results.items()
    if result != "committed"
]
report_findings(findings, "both markers have expired")

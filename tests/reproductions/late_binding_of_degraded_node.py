#!/usr/bin/env python3
"""REC8, REC2: a degraded node hands over its namespaces, and the other nodes keep serving them.

A node's write of a binding is applied 33 s late, after the node has given it up. The node's path to
the store is slow by then, so it is degraded. It neither adopts nor releases that term, and nobody
seals its log, since it answers. With --control, the path is not slow.
"""

import time

from _deployment import publish_part, report_findings, send_request, wait_until
from _log import IS_CONTROL, LogDeployment, get_status, require_setup

LATE_WRITE_DELAY_S = 33
TIMEOUT_S = 75

with LogDeployment("--latency", "s3") as deployment:
    slow_node, *healthy_nodes = (
        deployment.start_client_node(f"server-{letter}") for letter in "abc"
    )
    deployment.set_faults(
        {
            "client": "server-a",
            "key_prefix": "pool/namespaces/",
            "methods": ["PUT"],
            "late_apply": 1,
            "late_apply_ms": LATE_WRITE_DELAY_S * 1000,
        }
    )
    start_time = time.monotonic()
    require_setup(
        publish_part(slow_node, "events", "first", b"x")[0] != 200,
        "the first publish was not delayed",
    )
    time.sleep(start_time + LATE_WRITE_DELAY_S - 1.5 - time.monotonic())
    deployment.set_faults({"client": "server-a", "latency_multiplier": 1 if IS_CONTROL else 20})
    wait_until(
        lambda: deployment.list_keys("pool/namespaces/"), "the late write of the binding", 10
    )
    if not IS_CONTROL:
        wait_until(
            lambda: send_request(slow_node["url"], "GET", "/healthz")[0] == 503,
            "the degradation",
            300,  # An idle node reads only every 2.5 s, and few reads are slow enough.
        )

    start_time, outcome, try_count = time.monotonic(), {}, 0
    while outcome.get("outcome") != "committed" and time.monotonic() < start_time + TIMEOUT_S:
        try_count += 1
        outcome = publish_part(healthy_nodes[try_count % 2], "events", f"part_{try_count}", b"x")[1]
    summary = (
        f"publish {try_count} on the healthy nodes is {outcome.get('outcome')} after "
        f"{time.monotonic() - start_time:.0f} s ({outcome.get('message', 'no message')}); "
        f"server-a has degraded={get_status(slow_node)['degraded']}"
    )
    report_findings([] if outcome.get("outcome") == "committed" else [summary], summary)

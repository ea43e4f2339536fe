#!/usr/bin/env python3
"""REC1, REC2, REC7: after a crash, the next write takes over, and a transfer that progresses does
not time out.

A leader is killed just after a snapshot of 64 MiB of manifests, so they are in the tail of its log.
Its successor has a link on which that tail takes 45 s. It cancels all reads of the tail after 30 s
and starts again, for ever. The table that it is asked for has one part. With --control, the tail
takes 20 s.
"""

import base64
import json
import os
import time

from _deployment import publish_part, report_findings, send_request
from _log import IS_CONTROL, LogDeployment, kill_node, require_setup

PART_COUNT = 4500
TAIL_DURATION_S = 20 if IS_CONTROL else 45
TIMEOUT_S = 140


def get_downloaded_bytes(deployment):
    return json.loads(send_request(deployment.endpoint, "GET", "/_emulator/stats")[1])[
        "downloaded_bytes"
    ]


def commit_mutations(node, mutations):
    status, body = send_request(
        node["url"], "POST", "/v1/transactions", json.dumps({"mutations": mutations})
    )
    require_setup(status == 200, f"a transaction failed: {body[:200]}")


with LogDeployment() as deployment:
    node = deployment.start_node("server-a")
    for namespace in ("large", "small"):
        require_setup(publish_part(node, namespace, "source", b"x")[0] == 200, "a publish failed")
    for first_index in range(0, PART_COUNT, 500):
        commit_mutations(
            node,
            [
                {
                    "type": "clone",
                    "namespace": "large",
                    "name": "source",
                    "to_name": f"part_{index}",
                    "attributes": {"statistics": base64.b64encode(os.urandom(11000)).decode()},
                }
                for index in range(first_index, first_index + 500)
            ],
        )
    time.sleep(3)
    commit_mutations(
        node, [{"type": "snapshot", "namespace": "large", "to_namespace": "large_copy"}]
    )
    kill_node(node)

    start_bytes = get_downloaded_bytes(deployment)
    deployment.run_checked_command("resolve", "small", "source")
    tail_bytes = min(get_downloaded_bytes(deployment) - start_bytes, 72 << 20)
    require_setup(
        tail_bytes > 48 << 20,
        f"the tail has only {tail_bytes} bytes, so a checkpoint preceded the kill",
    )
    print(
        f"the tail has {tail_bytes} bytes; the link has {tail_bytes // TAIL_DURATION_S} bytes "
        "per second"
    )
    node = deployment.start_node_with_link("server-b", tail_bytes // TAIL_DURATION_S, "--no-gc")

    start_time, outcome = time.monotonic(), {}
    while outcome.get("outcome") != "committed" and time.monotonic() < start_time + TIMEOUT_S:
        outcome = publish_part(node, "small", f"part_{time.monotonic_ns()}", b"x")[1]
    summary = (
        f"the last publish is {outcome.get('outcome')} after {time.monotonic() - start_time:.0f} "
        "s; the successor "
        f"has received {node['proxy'].transferred_bytes['download'] / tail_bytes:.1f} times the "
        "tail, which "
        f"takes {TAIL_DURATION_S} s on its link"
    )
    report_findings([] if outcome.get("outcome") == "committed" else [summary], summary)

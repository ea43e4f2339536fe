#!/usr/bin/env python3
"""REC7, REC1: a transfer that progresses does not time out before its call does.

`deed resolve --timeout 3600` loads a namespace from the store over a link on which that takes about
130 s. The loader discards its progress after 120 s and starts again, for ever. With --control, the
link is three times as fast.
"""

import base64
import json
import os
import subprocess
import time

from _deployment import BIN_DIRECTORY, publish_part, report_findings, send_request
from _log import IS_CONTROL, LogDeployment, RateLimitingProxy, require_setup, stop_node

PART_COUNT = 3000
LOAD_DURATION_S = 45 if IS_CONTROL else 128
TIMEOUT_S = 158


def get_store_statistics(deployment):
    return json.loads(send_request(deployment.endpoint, "GET", "/_emulator/stats")[1])


with LogDeployment() as deployment:
    node = deployment.start_node("server-a", "--no-gc")
    require_setup(publish_part(node, "events", "source", b"x")[0] == 200, "the publish failed")
    for first_index in range(0, PART_COUNT, 500):
        mutations = [
            {
                "type": "clone",
                "namespace": "events",
                "name": "source",
                "to_name": f"part_{index}",
                "attributes": {"statistics": base64.b64encode(os.urandom(11000)).decode()},
            }
            for index in range(first_index, first_index + 500)
        ]
        status, body = send_request(
            node["url"], "POST", "/v1/transactions", json.dumps({"mutations": mutations})
        )
        require_setup(status == 200, f"the clones failed: {body[:200]}")
    stop_node(node)

    start_bytes = get_store_statistics(deployment)["downloaded_bytes"]
    deployment.run_checked_command("resolve", "events", "source")
    load_bytes = get_store_statistics(deployment)["downloaded_bytes"] - start_bytes
    bytes_per_second = load_bytes // LOAD_DURATION_S
    print(f"one load reads {load_bytes} bytes; the link has {bytes_per_second} bytes per second")
    proxy = RateLimitingProxy(deployment.endpoint, bytes_per_second)

    start_time = time.monotonic()
    process = subprocess.Popen(
        [
            BIN_DIRECTORY / "deed",
            "resolve",
            "events",
            "source",
            "--timeout",
            "3600",
            "--pool",
            "s3://deed/pool",
            "--endpoint",
            proxy.url,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        env=deployment.environment,
    )
    deployment.processes.append(process)
    findings = []
    try:
        error_output = process.communicate(timeout=TIMEOUT_S)[1]
        if process.returncode != 0:
            findings.append(
                f"the resolve failed after {time.monotonic() - start_time:.0f} s: "
                f"{error_output[-200:]}"
            )
    except subprocess.TimeoutExpired:
        ratio = proxy.transferred_bytes["download"] / load_bytes
        findings.append(
            f"no answer after {TIMEOUT_S} s, although the command has received {ratio:.2f} times "
            "the "
            f"bytes of a load, which takes {LOAD_DURATION_S} s on this link"
        )
    report_findings(findings, f"the resolve finished after {time.monotonic() - start_time:.0f} s")

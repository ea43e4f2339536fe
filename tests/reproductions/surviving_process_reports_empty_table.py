#!/usr/bin/env python3
"""A node of 0.2 is paused during the upgrade. The leader of a table restarts with this release at
its peer address. After the old node resumes, its reads must be right or fail.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control restarts the leader at another peer address.
"""

import signal

from _deployment import GATEWAY_CREDENTIALS, read_part, report_findings, send_s3_request
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    call_api,
    publish,
    require,
    start_previous_node,
    stop_node,
)

with OperatorDeployment() as deployment:
    leader = start_previous_node(deployment, "a")
    survivor = start_previous_node(deployment, "b")
    require(publish(leader, "table", "part", b"data")[0] == 200, "the publish failed")
    require(read_part(survivor, "table", "part") == (200, b"data"), "the first read failed")
    survivor["process"].send_signal(signal.SIGSTOP)
    stop_node(leader)
    node = deployment.start_process(
        [
            "deed",
            "node",
            "--server-id",
            "a",
            "--pool",
            "s3://deed/pool",
            "--endpoint",
            deployment.endpoint,
            "--listen",
            "127.0.0.1:0",
            "--peer-listen",
            "127.0.0.1:0" if IS_CONTROL else leader["peer_address"],
        ]
    )
    require(
        read_part(node, "table", "part") == (200, b"data"),
        "the part is unreadable after the upgrade",
    )
    survivor["process"].send_signal(signal.SIGCONT)

    findings = []
    status, page = call_api(survivor, "GET", "/v1/namespaces/table/parts?timeout_ms=5000")
    if status == 200 and not page["parts"]:
        findings.append(f"a listing gives 200 with {page}")
    if (reply := read_part(survivor, "table", "part"))[0] == 404:
        findings.append(f"a read of the acknowledged part gives 404 with {reply[1]}")
    if send_s3_request(survivor["s3_url"], GATEWAY_CREDENTIALS, "GET", "/table/part")[0] == 404:
        findings.append("a GET through the gateway gives 404")
    print(
        f"listing: {status}; read: {reply[0]}; /healthz: {call_api(survivor, 'GET', '/healthz')[0]}"
    )
    report_findings(findings, "the reads of the old node were right or failed")

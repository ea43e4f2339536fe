#!/usr/bin/env python3
"""DMG1, B5: a node that has read a log before must not take three lost segments for its end.

The reader cannot reach the leader, so it reads the log from the store. It resolves one name, the
leader acknowledges ten more parts, and the store loses the segments of the first three. Seven
intact segments follow the gap. With --control, the reader makes its first read after the loss.
"""

import socket

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, kill_node, publish, require

with OperatorDeployment() as deployment, socket.socket() as closed_socket:
    closed_socket.bind(
        ("127.0.0.1", 0)
    )  # It does not listen, so connections to the leader are refused.
    leader = deployment.start_node(
        "leader", "--no-gc", "--peer-advertise", f"127.0.0.1:{closed_socket.getsockname()[1]}"
    )
    reader = deployment.start_node("reader", "--no-gc")
    require(publish(leader, "table", "first", b"first")[0] == 200, "the first publish failed")
    if not IS_CONTROL:
        require(read_part(reader, "table", "first") == (200, b"first"), "the first read failed")
    for index in range(10):
        status, outcome = publish(leader, "table", f"part_{index}", b"content of part %d" % index)
        require(status == 200, f"a publish failed: {outcome}")
    kill_node(leader)
    for index in range(3):
        for key in deployment.find_keys_containing(b"content of part %d" % index):
            deployment.send_store_request("DELETE", key)
    require(deployment.find_keys_containing(b"content of part 9"), "the last segment is missing")

    status, body = read_part(reader, "table", "part_9")
    listing_status, listing = call_api(reader, "GET", "/v1/namespaces/table/parts?timeout_ms=8000")
    findings = []
    if status != 503 and (status, body) != (200, b"content of part 9"):
        findings.append(f"a read of the acknowledged, intact part_9 got {status}")
    if listing_status == 200 and len(listing["parts"]) != 11:
        findings.append(f"a listing succeeded with {len(listing['parts'])} of 11 parts")
    report_findings(findings, f"the read got {status} {body[:200]}")

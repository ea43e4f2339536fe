#!/usr/bin/env python3
"""The loss of a log's last segments is reported if a running node has heard of them (S97).

A peer forwards publishes to their leader, which is then killed, and the store loses the last two.
A `deed` command without `--node` writes to the table first. With --control, it uses the peer.
"""

import sys

from _deployment import Deployment, report_findings
from _shards import Connection

with Deployment() as deployment:
    leader, peer = (deployment.start_node(server_id) for server_id in ("leader", "peer"))
    Connection(leader).publish_part("table", "first")
    connection = Connection(peer)
    outcomes = [connection.publish_part("table", f"part{index}") for index in range(6)]
    leader["process"].kill()
    leader["process"].wait()
    first_lost_key = "pool/" + outcomes[-2]["evidence"]["segment_key"]
    for key in deployment.list_keys(first_lost_key.rsplit("/", 1)[0] + "/0"):
        if key >= first_lost_key:
            deployment.send_store_request("DELETE", key)

    if "--control" in sys.argv:
        connection.send_json("DELETE", "/v1/namespaces/table/parts/first", timeout_ms=4000)
    else:
        deployment.run_command("rm", "table", "first", "--timeout", "4")

    findings = []
    if connection.send_json("GET", "/v1/namespaces/table/parts/part5", timeout_ms=3000)[0] == 404:
        findings.append("the node that acknowledged part5 answers 404 for it")
    if connection.send_publish("table", "part5", b"other", timeout_ms=3000)[0] == 200:
        findings.append("a second create of part5 committed")
    if deployment.run_command("fsck").returncode == 0:
        findings.append("deed fsck found no problem")
report_findings(findings, "the loss was reported")

#!/usr/bin/env python3
"""The store loses the last segments of a log, and no running node has heard of them (S97).

The only node is killed, and the store loses its last two publishes and every later segment. With
--control, a peer has forwarded the publishes, and so reports the loss.
"""

import sys

from _deployment import Deployment, report_findings
from _shards import Connection

with Deployment() as deployment:
    leader = deployment.start_node("leader", "--no-gc")
    Connection(leader).publish_part("table", "first")
    witness = deployment.start_node("witness", "--no-gc") if "--control" in sys.argv else None
    connection = Connection(witness or leader)
    outcomes = [connection.publish_part("table", f"part{index}") for index in range(6)]
    leader["process"].kill()
    leader["process"].wait()
    first_lost_key = "pool/" + outcomes[-2]["evidence"]["segment_key"]
    for key in deployment.list_keys(first_lost_key.rsplit("/", 1)[0] + "/0"):
        if key >= first_lost_key:
            deployment.send_store_request("DELETE", key)
    successor = Connection(witness or deployment.start_node("successor", "--no-gc"))
    status, _ = successor.send_json("GET", "/v1/namespaces/table/parts/part5", timeout_ms=8000)
report_findings(
    ["an acknowledged part got 404"] * (status == 404), f"the lost part got status {status}"
)

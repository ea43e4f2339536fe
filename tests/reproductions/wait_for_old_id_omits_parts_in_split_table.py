#!/usr/bin/env python3
"""OUT3, OUT4: a wait returns an operation's outcome for `receipt-retention` after its commit.

A client whose clock is a minute behind writes to a split table, and then waits for transactions
that have also written another table. With --control, the client's clock is right.
"""

import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings, wait_until
from _shards import Connection, sum_counter

RETENTION_S = 20
CLOCK_ERROR_S = 0 if "--control" in sys.argv else -60


def commit_puts(*targets):
    time.sleep(0.005)  # The horizon may have passed the millisecond of the previous id.
    put = {"type": "put", "empty": True, "overwrite": True}
    mutations = [put | {"namespace": namespace, "name": name} for namespace, name in targets]
    return connection.commit_transaction(mutations, generate_operation_id(CLOCK_ERROR_S))


def commit_load():
    for index in range(16):
        commit_puts(("events", f"load_{index}"))
    return sum_counter(nodes, "shard.splits") > 0


with Deployment() as deployment:
    options = ["--receipt-retention", str(RETENTION_S), "--split-load", "10", "--join-delay", "600"]
    nodes = [deployment.start_node(f"server{index}", *options) for index in range(3)]
    for index, node in enumerate(nodes):
        Connection(node).publish_part(f"other{index}", "part")
    connection = Connection(nodes[0])
    time.sleep(1.3 * RETENTION_S)  # A process expires no receipt before it has served this long.
    wait_until(commit_load, "the split of events")
    time.sleep(2)
    outcomes = [commit_puts(("audit", f"p{index}"), ("events", f"p{index}")) for index in range(16)]
    time.sleep(0.1)
    commit_load()
    time.sleep(4)
    findings = []
    for outcome in outcomes:
        reply = connection.get_json(f"/v1/namespaces/events/operations/{outcome['operation_id']}")
        if reply["parts"] != outcome["parts"] or "evidence" not in reply:
            findings.append(f"4 s after a commit of 2 parts, its wait got {reply}")
report_findings(
    [f"{len(findings)} of 16 waits differ; {text}" for text in findings[:1]], "no wait differs"
)

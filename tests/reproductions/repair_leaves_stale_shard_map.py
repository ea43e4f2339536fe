#!/usr/bin/env python3
"""DMG6, REC1: after a repair that exits with 0, a running node serves the repaired table or fails
/healthz.

The markers of all shards of an idle, split table are damaged, and the repair discards their
contents. With --control, the marker of the last shard stays intact.
"""

import time

from _deployment import report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, call_api, publish, require

NODE_OPTIONS = (
    "--gc-interval",
    "0.5",
    "--gc-retention",
    "1",
    "--split-load",
    "3",
    "--join-delay",
    "1000",
    "--max-shards",
    "2",
)
RECOVERY_TIMEOUT_S = 15

with OperatorDeployment() as deployment:
    nodes = [deployment.start_node(server_id, *NODE_OPTIONS) for server_id in "ab"]
    part_count = 0
    while len(deployment.list_keys("pool/namespaces/")) < 3 or part_count < 60:
        require(part_count < 1500, "the table was not split")
        require(
            publish(nodes[part_count % 2], "table", f"part-{part_count}", b"1")[0] == 200,
            "a publish failed",
        )
        part_count += 1
        time.sleep(0.02)

    def is_binding_unloaded(key):
        terms = deployment.run_json("inspect", key.removeprefix("pool/"))[1]["metadata"]["value"][
            "terms"
        ]
        return int(terms[-1]["log_id"], 16) == 0

    wait_until(
        lambda: all(map(is_binding_unloaded, deployment.list_keys("pool/namespaces/"))),
        "unloaded shards",
    )
    # The repair could otherwise replay older checkpoints, which the collector deletes after a few
    # rounds.
    for _ in range(3):
        require(deployment.run_json("gc", "erase")[0] == 0, "`gc erase` failed")
    marker_keys = deployment.list_keys("pool/created/namespaces/")
    for key in marker_keys[:-1] if IS_CONTROL else marker_keys:
        deployment.send_store_request("PUT", key, deployment.send_store_request("GET", key)[:-1])
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "5"
    )
    require(exit_code == 0 and report["losses"], f"the repair exited with {exit_code}: {report}")

    def describe_failure(node):
        status, body = call_api(node, "GET", "/v1/namespaces/table/parts?timeout_ms=2000")
        if status == 200 or call_api(node, "GET", "/healthz")[0] != 200:
            return None
        publish_status = publish(
            node, "table", f"new-{time.monotonic_ns()}", b"1", timeout_ms=1000
        )[0]
        return (
            f"node {node['server_id']} is healthy, but a listing gets {status} {body} and a "
            f"publish {publish_status}"
        )

    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while (
        findings := list(filter(None, map(describe_failure, nodes)))
    ) and time.monotonic() < deadline:
        pass
    require(
        describe_failure(deployment.start_node("new", *NODE_OPTIONS)) is None,
        "a new node cannot list the table",
    )
    report_findings(findings, "both running nodes list the repaired table")

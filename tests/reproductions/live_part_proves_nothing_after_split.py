#!/usr/bin/env python3
"""OUT5, SH4: an id below the horizon is `committed` while its home namespace has a part that it
bound.

One part is published before a split, and 20 are bound by one transaction after it. Once the
receipts have expired, both are retried and waited for. All 21 parts still exist. With --control,
--max-shards 1 prevents the split. --receipt-retention and --split-load are low only to shorten the
run.
"""

import sys
import time

from _deployment import Deployment, generate_operation_id, report_findings, wait_until
from _shards import Connection, split_namespace

is_control = "--control" in sys.argv
findings = []
with Deployment() as deployment:
    options = (
        "--receipt-retention",
        "4",
        "--split-load",
        "20",
        "--max-shards",
        "1" if is_control else "256",
    )
    nodes = [deployment.start_node(f"server{index}", *options) for index in range(4)]
    connection = Connection(nodes[0])
    publish_id = generate_operation_id()
    connection.publish_part("table", "early", operation_id=publish_id)
    if not is_control:
        split_namespace(nodes, "table")
    clone_id = generate_operation_id()
    clones = [
        {"type": "clone", "namespace": "table", "name": "early", "to_name": f"late_{index}"}
        for index in range(20)
    ]
    connection.commit_transaction(clones, clone_id)

    def wait_for_outcome(operation_id):
        return connection.send_json(
            "GET", f"/v1/namespaces/table/operations/{operation_id}", timeout_ms=1000
        )

    def have_receipts_expired():
        for index in range(16):  # The horizon of a shard advances only when it drops a receipt.
            connection.publish_part("table", f"other_{index}", overwrite="true")
        time.sleep(0.5)
        return all(
            "evidence" not in wait_for_outcome(operation_id)[1]
            for operation_id in (publish_id, clone_id)
        )

    wait_until(have_receipts_expired, "the expiry of the receipts", timeout_s=120)
    live_count = sum(
        not part["name"].startswith(("other_", "load_"))
        for part in connection.list_page("table")["parts"]
    )
    print(f"{live_count} of 21 parts exist")
    for description, expected_count, (status, outcome) in (
        (
            "the retry of the publish",
            1,
            connection.send_publish("table", "early", operation_id=publish_id),
        ),
        ("the wait for the publish", 1, wait_for_outcome(publish_id)),
        ("the retry of the transaction", 20, connection.send_transaction(clones, clone_id)),
        ("the wait for the transaction", 20, wait_for_outcome(clone_id)),
    ):
        part_count = len(outcome.get("parts", []))
        result = (
            f"{description} is {outcome.get('reason', outcome['outcome'])} with "
            f"{part_count} of {expected_count} remaining parts"
        )
        print(result)
        if status != 200 or part_count != expected_count:
            findings.append(result)
report_findings(findings, "the remaining parts proved both commits")

#!/usr/bin/env python3
"""`deed gc erase --end-views` keeps the attributes of a permanently deleted table after a join.

A view is opened while the table is split and its first shard has no part. The table is joined, and
then deleted permanently. The former first shard still takes its copy for the current properties.

With --control, the table is not joined.
"""

import sys

from _catalog_helpers import create_properties, find_partition, split_table, sum_counter
from _collector import call_node, commit_transaction, decompress_frames, put_part
from _deployment import Deployment, report_findings, wait_until

IS_CONTROL = "--control" in sys.argv
TABLE, MARKER = "events", "confidential-attribute"
OPTIONS = ["--split-load", "40", "--gc-interval", "0.5", "--gc-retention", "5"]

with Deployment() as deployment:
    join_delay = "300" if IS_CONTROL else "5"
    nodes = [
        deployment.start_node(f"server-{index}", *OPTIONS, "--join-delay", join_delay)
        for index in range(2)
    ]
    split_table(nodes, TABLE, 2)
    commit_transaction(nodes[0], create_properties(TABLE, 2) | {"attributes": {"schema": MARKER}})
    put_part(nodes[0], TABLE, find_partition(0.6, 1) + "part", {"data": b"rows"})
    status, _ = call_node(nodes[0], "POST", f"/v1/namespaces/{TABLE}/views?lease_ms=86400000")
    if status != 200 or sum_counter(nodes, "shard.joins") > 0:
        print(f"SETUP ERROR: the view got {status}, or the join has preceded it")
        sys.exit(2)
    if not IS_CONTROL:
        wait_until(lambda: sum_counter(nodes, "shard.joins") == 1, "the join")
    commit_transaction(
        nodes[0], {"type": "delete_namespace", "namespace": TABLE, "permanent": True}
    )

    result = deployment.run_command(
        "gc", "erase", "--end-undo", "--end-views", "--max-duration", "90"
    )
    if result.returncode != 0:
        print(f"SETUP ERROR: the erasure exited with {result.returncode}: {result.stderr}")
        sys.exit(2)
    keys = [
        key
        for key, content in deployment.download_objects("pool/").items()
        if MARKER.encode() in content + decompress_frames(content)
    ]
    findings = [f"the erasure exits with 0, and {keys} still have the attributes"] if keys else []
    report_findings(findings, "no object has the attributes of the deleted table")

#!/usr/bin/env python3
"""A join hides acknowledged parts if an earlier join overlapped the purge of a drop of their names.

A table has three shards and no catalog runs. A partition is dropped, and the table is joined into
two shards while that drop is purged. The drop is undone, and the table is joined into one shard.

With --control, the first join starts after the purge has ended.
"""

import sys
import time
from urllib.parse import quote

from _catalog_helpers import (
    create_properties,
    find_partition,
    insert_parts,
    split_table,
    sum_counter,
    undo_drop,
)
from _collector import call_node, commit_transaction, list_parts, require_success
from _deployment import Deployment, report_findings, wait_until
from _shards import use_store_latency

IS_CONTROL = "--control" in sys.argv
TABLE = "events"
# The manifests of each partition stay below the 4 MiB at which a shard is flushed.
PART_COUNT = 2900

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server-{index}", "--split-load", "40") for index in range(3)]
    split_table(nodes, TABLE, 3)
    # The first partition is in shard 2 of 3 and in shard 1 of 2. The second is in shard 3 of 3 and
    # in shard 2 of 2.
    dropped_partition, other_partition = find_partition(0.35, 0.48), find_partition(0.7, 1)
    dropped_names = insert_parts(nodes[0], TABLE, dropped_partition, PART_COUNT)
    other_names = insert_parts(nodes[0], TABLE, other_partition, PART_COUNT // 2)
    print("flushes before the drop:", sum_counter(nodes, "catalog.flushes"))

    def wait_for_purge():
        wait_until(lambda: sum_counter(nodes, "node.parts_purged") >= PART_COUNT, "the purge")

    drop = {"type": "drop", "namespace": TABLE, "prefix": dropped_partition}
    if IS_CONTROL:
        operation_id = commit_transaction(nodes[0], drop)["operation_id"]
        wait_for_purge()
        commit_transaction(nodes[0], create_properties(TABLE, 2))
    else:
        operation_id = commit_transaction(nodes[0], drop, create_properties(TABLE, 2))[
            "operation_id"
        ]
    wait_until(lambda: sum_counter(nodes, "shard.joins") == 1, "the join into 2 shards")
    print("parts purged at the first join:", sum_counter(nodes, "node.parts_purged"))
    wait_for_purge()
    time.sleep(2)

    require_success(undo_drop(nodes[0], TABLE, operation_id, dropped_partition), "undo")
    expected_names = set(dropped_names + other_names)
    names_before = set(list_parts(nodes[0], TABLE))
    print(f"after the undo: {len(names_before)} of {len(expected_names)} parts")

    commit_transaction(nodes[0], create_properties(TABLE, 1))
    wait_until(lambda: sum_counter(nodes, "shard.joins") == 2, "the join into 1 shard")
    time.sleep(2)
    names_after = set(list_parts(nodes[0], TABLE))
    print(f"after the second join: {len(names_after)} of {len(expected_names)} parts")

    findings = []
    if lost_names := sorted(expected_names - names_after):
        status, _ = call_node(
            nodes[1], "GET", f"/v1/namespaces/{TABLE}/parts/{quote(lost_names[0], safe='')}"
        )
        print("deed fsck exits with", deployment.run_command("fsck").returncode)
        findings.append(
            f"{len(lost_names)} acknowledged parts are absent after the join, "
            f"and the resolve of {lost_names[0]} gets {status}"
        )
    report_findings(findings, "the table has all acknowledged parts")

#!/usr/bin/env python3
"""A name is bound in two shards, and a snapshot of its table aborts the node.

A table has three shards and no catalog runs. A partition is dropped, and the table is joined into
two shards while that drop is purged. The table is later exchanged with another one of two shards.
A dropped name is then published again, and the table is snapshotted.

With --control, the join starts after the purge has ended.
"""

import contextlib
import http.client
import sys
import time

from _catalog_helpers import (
    create_properties,
    find_partition,
    insert_parts,
    split_table,
    sum_counter,
)
from _collector import commit_transaction, put_part, send_transaction
from _deployment import Deployment, report_findings, wait_until
from _shards import use_store_latency

IS_CONTROL = "--control" in sys.argv
TABLE, OTHER_TABLE = "events", "archive"
OPTIONS = ["--split-load", "40"]
# The manifests of each partition stay below the 4 MiB at which a shard is flushed.
PART_COUNT, CHUNK_BYTES = 2900, 2 << 20

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(3)]
    node = nodes[0]
    split_table(nodes, OTHER_TABLE, 2)
    split_table(nodes, TABLE, 3)
    # The first partition is in shard 2 of 3 and in shard 1 of 2. The second is in shard 3 of 3 and
    # in shard 2 of 2.
    dropped_partition, other_partition = find_partition(0.35, 0.48), find_partition(0.7, 1)
    dropped_names = insert_parts(node, TABLE, dropped_partition, PART_COUNT, CHUNK_BYTES)
    insert_parts(node, TABLE, other_partition, PART_COUNT, CHUNK_BYTES)

    def wait_for_purge():
        wait_until(lambda: sum_counter(nodes, "node.parts_purged") >= PART_COUNT, "the purge")

    drop = {"type": "drop", "namespace": TABLE, "prefix": dropped_partition, "permanent": True}
    if IS_CONTROL:
        commit_transaction(node, drop)
        wait_for_purge()
        commit_transaction(node, create_properties(TABLE, 2))
    else:
        commit_transaction(node, drop, create_properties(TABLE, 2))
    wait_until(lambda: sum_counter(nodes, "shard.joins") == 1, "the join into 2 shards")
    wait_for_purge()

    # Shard 1 gets catalog runs too.
    flush_count = sum_counter(nodes, "catalog.flushes")
    insert_parts(node, TABLE, find_partition(0, 0.3), 2 * PART_COUNT, CHUNK_BYTES)
    wait_until(lambda: sum_counter(nodes, "catalog.flushes") > flush_count, "the flush of shard 1")
    commit_transaction(
        node, {"type": "exchange_namespaces", "namespace": TABLE, "to_namespace": OTHER_TABLE}
    )
    put_part(node, OTHER_TABLE, dropped_names[-1], {"data": b"new"})

    snapshot = {"type": "snapshot", "namespace": OTHER_TABLE, "to_namespace": "copy"}
    with contextlib.suppress(OSError, http.client.HTTPException):
        print("the snapshot gets", send_transaction(node, snapshot)[0])
    time.sleep(2)
    findings = [
        f"a node exits with {exit_code}: {other['log_path'].read_text().splitlines()[-1]}"
        for other in nodes
        if (exit_code := other["process"].poll()) is not None
    ]
    report_findings(findings, "no node has exited")

#!/usr/bin/env python3
"""An exchange brings dropped parts back, and their removal deletes the blob of a live clone.

A table has three shards and no catalog runs. A partition is dropped, and the table is joined into
two shards while that drop is purged. The table is later exchanged with another one of two shards.

With --control, the join starts after the purge has ended.
"""

import os
import sys
import time

from _catalog_helpers import (
    create_properties,
    find_partition,
    insert_parts,
    split_table,
    sum_counter,
)
from _collector import commit_transaction, list_parts, put_part, read_file
from _deployment import Deployment, report_findings, wait_until
from _shards import use_store_latency

IS_CONTROL = "--control" in sys.argv
TABLE, OTHER_TABLE = "events", "archive"
OPTIONS = ["--split-load", "40", "--gc-interval", "1", "--gc-retention", "1", "--cache-limit", "0"]
# The manifests of each partition stay below the 4 MiB at which a shard is flushed.
PART_COUNT, CHUNK_BYTES, COLLECTION_DURATION_S = 2900, 2 << 20, 30

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(3)]
    node = nodes[0]
    split_table(nodes, OTHER_TABLE, 2)
    split_table(nodes, TABLE, 3)
    # The first partition is in shard 2 of 3 and in shard 1 of 2. The second is in shard 3 of 3 and
    # in shard 2 of 2.
    dropped_partition, other_partition = find_partition(0.35, 0.48), find_partition(0.7, 1)
    cloned_name, content = f"{dropped_partition}shared", os.urandom(CHUNK_BYTES)
    put_part(node, TABLE, cloned_name, {"data": content})
    commit_transaction(
        node,
        {
            "type": "clone",
            "namespace": TABLE,
            "name": cloned_name,
            "to_namespace": "copies",
            "to_name": "clone",
        },
    )
    dropped_names = {
        cloned_name,
        *insert_parts(node, TABLE, dropped_partition, PART_COUNT, CHUNK_BYTES),
    }
    insert_parts(node, TABLE, other_partition, PART_COUNT, CHUNK_BYTES)

    def wait_for_purge():
        wait_until(lambda: sum_counter(nodes, "node.parts_purged") > PART_COUNT, "the purge")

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
    count_before = len(list_parts(node, TABLE))
    commit_transaction(
        node, {"type": "exchange_namespaces", "namespace": TABLE, "to_namespace": OTHER_TABLE}
    )
    names_after = set(list_parts(node, OTHER_TABLE))
    print(f"{count_before} parts before the exchange, and {len(names_after)} after it")

    findings = []
    if returned_names := names_after & dropped_names:
        findings.append(f"{len(returned_names)} dropped parts are listed after the exchange")

    commit_transaction(node, drop | {"namespace": OTHER_TABLE, "prefix": cloned_name})
    deadline = time.monotonic() + COLLECTION_DURATION_S
    while time.monotonic() < deadline:
        status, body = read_file(node, "copies", "clone", "data")
        if (status, body) != (200, content):
            findings.append(f"the read of a live clone gets {status}: {body[:200].decode()}")
            break
        time.sleep(1)
    report_findings(findings, "no dropped part is listed, and the clone is readable")

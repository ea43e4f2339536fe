#!/usr/bin/env python3
"""B1, UPG1: after the upgrade, an automatic join removes parts that an undo has acknowledged.

Release 0.5.0 joins a table during the purge of a drop, and exchanges it, which misplaces some of
the dropped parts. Its undo skips those as existing. After the upgrade, the table is quiet for
--join-delay before the operator has run `deed fsck`.

With --control, release 0.5.0 joins the table after the purge. It needs build/release-0.5.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _backups_helpers import stop_node
from _catalog_helpers import (
    create_properties,
    find_partition,
    insert_parts,
    split_table,
    sum_counter,
    undo_drop,
)
from _collector import commit_transaction, list_parts, require_success
from _deployment import report_findings, wait_until
from _leads_helpers import select_previous_release
from _repair import start_previous_node

TABLE, OTHER_TABLE = "events", "archive"
PART_COUNT, CHUNK_BYTES, MAX_TRY_COUNT = 2900, 2 << 20, 4


def undo_drop_in_earlier_release(deployment):
    """Returns the names in OTHER_TABLE, and the number of parts that the undo has skipped."""
    nodes = [
        start_previous_node(deployment, f"server-{index}", "--split-load", "40")
        for index in range(3)
    ]
    node = nodes[0]
    split_table(nodes, OTHER_TABLE, 2)
    split_table(nodes, TABLE, 3)
    partition = find_partition(0.35, 0.48)
    insert_parts(node, TABLE, partition, PART_COUNT, CHUNK_BYTES)
    insert_parts(node, TABLE, find_partition(0.7, 1), PART_COUNT // 2, CHUNK_BYTES)

    def wait_for_purge():
        wait_until(lambda: sum_counter(nodes, "node.parts_purged") >= PART_COUNT, "the purge")

    drop = {"type": "drop", "namespace": TABLE, "prefix": partition}
    if IS_CONTROL:
        outcome = commit_transaction(node, drop)
        wait_for_purge()
        commit_transaction(node, create_properties(TABLE, 2))
    else:
        outcome = commit_transaction(node, drop, create_properties(TABLE, 2))
    wait_until(lambda: sum_counter(nodes, "shard.joins") == 1, "the join into 2 shards")
    wait_for_purge()
    flush_count = sum_counter(nodes, "catalog.flushes")
    insert_parts(node, TABLE, find_partition(0, 0.3), 2 * PART_COUNT, CHUNK_BYTES)
    wait_until(lambda: sum_counter(nodes, "catalog.flushes") > flush_count, "the flush")
    commit_transaction(
        node, {"type": "exchange_namespaces", "namespace": TABLE, "to_namespace": OTHER_TABLE}
    )
    status, report = undo_drop(node, TABLE, outcome["operation_id"], partition, OTHER_TABLE)
    require_success((status, report), "undo")
    names = set(list_parts(node, OTHER_TABLE))
    for node in nodes:
        stop_node(node)
    return names, report["skipped_part_count"]


def check_automatic_join(deployment, nodes, expected_names):
    """The join must wait for a repair, which must copy the parts that it removes. Exits."""

    def count_tries():
        return sum_counter(nodes, "shard.joins") + sum_counter(nodes, "shard.failed_reshards") // 3

    wait_until(lambda: count_tries() > 0, "the automatic join", 120)
    time.sleep(10)
    lost_count = len(expected_names - set(list_parts(nodes[0], OTHER_TABLE)))
    findings = [f"{lost_count} parts are absent after the join"] * bool(lost_count)
    result = deployment.run_command("repair", "--discard-lost")
    check_setup(result.returncode == 0, f"the repair has failed: {result.stderr[-500:]}")
    absent_count = len(expected_names - set(list_parts(nodes[0], OTHER_TABLE)))
    copy_count = len(list_parts(nodes[0], ".deed-lost"))
    summary = f"the repair has copied {copy_count} parts, and {absent_count} are absent"
    report_findings(findings + [summary] * (copy_count < absent_count), summary)


def main():
    select_previous_release("release-0.5", "0.5.0")
    for _ in range(MAX_TRY_COUNT):
        with OperatorDeployment("s3") as deployment:
            expected_names, skipped_count = undo_drop_in_earlier_release(deployment)
            if skipped_count == 0 and not IS_CONTROL:
                continue
            nodes = [deployment.start_node(f"server-{i}", "--join-delay", "10") for i in range(3)]
            names = set(list_parts(nodes[0], OTHER_TABLE))
            check_setup(names == expected_names, "the upgrade has changed the listing")
            put = {"type": "put", "namespace": OTHER_TABLE, "name": "new/part", "empty": True}
            commit_transaction(nodes[0], put)
            check_automatic_join(deployment, nodes, expected_names)
    check_setup(False, "release 0.5.0 has misplaced no part")


run_main(main)

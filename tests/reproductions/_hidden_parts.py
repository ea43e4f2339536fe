"""Shared code of the scripts in which a join of 0.5.0, in build/release-0.5, hides parts."""

import time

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
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node
from _shards import use_store_latency

TABLE = "events"
PART_COUNT, MAX_TRY_COUNT = 2900, 4


def hide_parts(nodes):
    """Returns the names that TABLE must have. With --control, the first join follows the purge."""
    node = nodes[0]
    split_table(nodes, TABLE, 3)
    partition = find_partition(0.35, 0.48)
    names = insert_parts(node, TABLE, partition, PART_COUNT)
    names += insert_parts(node, TABLE, find_partition(0.7, 1), PART_COUNT // 2)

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
    time.sleep(2)
    require_success(undo_drop(node, TABLE, outcome["operation_id"], partition), "undo")
    commit_transaction(node, create_properties(TABLE, 1))
    wait_until(lambda: sum_counter(nodes, "shard.joins") == 2, "the join into 1 shard")
    time.sleep(2)
    return set(names)


def check_repair(deployment, expected_names):
    """Upgrades and repairs the pool, and exits."""
    node = deployment.start_node("upgraded", "--gc-retention", "1", "--gc-interval", "1")
    require(publish(node, TABLE, "later", b"data")[0] == 200, "a publish failed")
    deployment.run_command("fsck", "--rebuild-index")
    time.sleep(15)  # The retention period of the former runs and of unreferenced bytes ends.
    absent_names = expected_names - set(list_parts(node, TABLE))
    _, check = deployment.run_json("fsck")
    is_reported = any(problem["kind"] == "hidden_part" for problem in check["problems"])
    exit_code, report = deployment.run_json("repair")
    require(exit_code == 0, f"the repair gave {str(report)[-500:]}")
    copied_names = {
        name.removeprefix(f"{TABLE}/").rsplit("/", 1)[0] for name in list_parts(node, ".deed-lost")
    }
    summary = f"{len(absent_names)} parts are absent, and .deed-lost has {len(copied_names)}"
    is_correct = copied_names == absent_names and is_reported == bool(absent_names)
    report_findings([f"{summary}; fsck reports them: {is_reported}"] * (not is_correct), summary)


def run_hidden_part_trials(before_upgrade=lambda nodes: None):
    select_previous_release("release-0.5", "0.5.0")
    for _ in range(MAX_TRY_COUNT):
        with OperatorDeployment() as deployment:
            use_store_latency(deployment, "s3")
            nodes = [
                start_previous_node(deployment, f"server-{index}", "--split-load", "40")
                for index in range(3)
            ]
            expected_names = hide_parts(nodes)
            if not IS_CONTROL and expected_names <= set(list_parts(nodes[0], TABLE)):
                continue
            before_upgrade(nodes)
            for node in nodes:
                node["process"].terminate()
            for node in nodes:
                node["process"].wait()
            check_repair(deployment, expected_names)
    require(False, "release 0.5.0 has hidden no part")

#!/usr/bin/env python3
"""B1, SH1, UPG7: a join hides acknowledged parts if 0.4.0 has split their table during a purge.

Release 0.4.0 drops a partition, and splits the table while it purges that drop. The pool is
upgraded before the purge ends. The drop is then undone, and the table is joined. With --control,
the purge ends before the upgrade. It needs the build of 0.4.0 in build/last-release.
"""

import time

from _collector import stage_upload
from _deployment import report_findings, wait_until
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    has_part,
    restore_state,
    select_previous_release,
)
from _repair import OperatorDeployment, list_parts, require, start_previous_node
from _shards import run_publish_load, sum_counter
from _tables_helpers import create_set_properties

# Only the removals after the last flush of the purge hide parts, so a trial may have none.
DROPPED_COUNTS = (14_000,) if IS_CONTROL else (14_000, 17_000, 25_000, 15_000, 20_000)
OPTIONS = ("--split-load", "40", "--max-shards", "2")


def insert_parts(node, prefix, part_count):
    clone = create_mutation("clone", "t", name="seed", attributes={"statistics": "x" * 1000})
    for start_index in range(0, part_count, 1000):
        indexes = range(start_index, start_index + 1000)
        commit_mutations(node, *(clone | {"to_name": f"{prefix}{index:06}"} for index in indexes))


def run_trial(deployment, dropped_count):
    nodes = [start_previous_node(deployment, "server-0", *OPTIONS)]
    upload_id = stage_upload(nodes[0], "t", {"data": b"x"})
    commit_mutations(nodes[0], create_mutation("put", "t", name="seed", upload_id=upload_id))
    insert_parts(nodes[0], "old/", dropped_count)
    insert_parts(nodes[0], "new/", 3000)
    nodes.append(start_previous_node(deployment, "server-1", *OPTIONS))
    time.sleep(3)  # The nodes learn of each other.
    # Slow log writes make the purge last as long as that of a larger partition.
    deployment.set_faults(
        {"key_prefix": "pool/logs/", "methods": ["PUT"], "latency_multiplier": 40}
    )
    drop_id = commit_mutations(nodes[0], create_mutation("drop", "t", prefix="old/"))[
        "operation_id"
    ]
    with run_publish_load(nodes, "t", thread_count=40):
        wait_until(lambda: sum_counter(nodes, "shard.splits") > 0, "the split")
    if IS_CONTROL:
        deployment.set_faults({})
        wait_until(lambda: sum_counter(nodes, "node.parts_purged") >= dropped_count, "the purge")
    print("parts purged before the upgrade:", sum_counter(nodes, "node.parts_purged"))
    for node in nodes:
        node["process"].terminate()
    for node in nodes:
        node["process"].wait()
    deployment.set_faults({})

    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(2)]
    commit_mutations(nodes[0], create_set_properties("t", max_shards=2))
    time.sleep(8)  # The purge ends.
    undo = {"to_namespace": "t", "before": drop_id, "prefix": "old/", "keep_existing": True}
    undo["restart"] = True  # The view of a drop of an earlier release is no proof.
    require(restore_state(nodes[0], "t", **undo)[0] == 200, "the undo failed")
    expected_names = set(list_parts(nodes[0], "t"))
    require(len(expected_names) > dropped_count + 3000, "the undo has not restored all parts")
    commit_mutations(nodes[0], create_set_properties("t", max_shards=1))
    wait_until(lambda: sum_counter(nodes, "shard.joins") > 0, "the join")
    time.sleep(2)
    lost_names = sorted(expected_names - set(list_parts(nodes[0], "t")))
    findings = []
    if lost_names and not has_part(nodes[1], "t", lost_names[0]):
        findings.append(
            f"{len(lost_names)} acknowledged parts are absent after the join, such as "
            f"{lost_names[0]}, and fsck exits with {deployment.run_command('fsck').returncode}"
        )
    return findings


select_previous_release("last-release", "0.4.0")
for count in DROPPED_COUNTS:
    with OperatorDeployment("--latency", "express") as trial_deployment:
        if trial_findings := run_trial(trial_deployment, count):
            break
report_findings(trial_findings, "the table has all acknowledged parts")

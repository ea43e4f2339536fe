#!/usr/bin/env python3
"""A discarded part stays in the undo of a drop if its table was renamed during the purge.

With --control, the table is renamed after the purge has ended.
"""

import os
import time

from _catalog_helpers import insert_parts, sum_counter, undo_drop
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put
from _repair import IS_CONTROL, OperatorDeployment, list_parts, publish, require, stop_node

PART_COUNT = 9000
LOST_NAME = "old/part_08000_lost"

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server")
    commit_mutations(node, create_put("t", "new/part"))
    require(publish(node, "t", LOST_NAME, os.urandom(3 << 20))[0] == 200, "the publish failed")
    blob_keys = deployment.list_keys("pool/blobs/")
    require(blob_keys, "the part has no blob")
    intact_names = set(insert_parts(node, "t", "old/", PART_COUNT))
    wait_until(lambda: sum_counter([node], "catalog.flushes") > 0, "the flush")
    time.sleep(2)

    def wait_for_purge():
        wait_until(lambda: sum_counter([node], "node.parts_purged") > PART_COUNT, "the purge")

    drop = commit_mutations(node, create_mutation("drop", "t", prefix="old/"))
    if IS_CONTROL:
        wait_for_purge()
    commit_mutations(node, create_mutation("rename_namespace", "t", to_namespace="u"))
    print("parts purged at the rename:", sum_counter([node], "node.parts_purged"))
    wait_for_purge()
    stop_node(node)

    deployment.send_store_request("DELETE", blob_keys[0])
    exit_code, report = deployment.run_json("repair", "--discard-lost")
    require(exit_code == 0 and report["losses"], f"the repair gave {exit_code}: {report}")
    print("listed losses:", report["losses"])
    print("deed fsck exits with", deployment.run_command("fsck", "--verify-data").returncode)

    node = deployment.start_node("server")
    status, reply = undo_drop(node, "t", drop["operation_id"], "old/", "restored")
    restored_names = set(list_parts(node, "restored"))
    summary = (
        f"after the discard, the undo gets {status} and restores "
        f"{len(restored_names & intact_names)} of {PART_COUNT} intact parts: {reply}"
    )
    report_findings([summary] * (status != 200 or restored_names != intact_names), summary)

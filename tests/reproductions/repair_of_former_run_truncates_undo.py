#!/usr/bin/env python3
"""After the discard of one catalog run of a detached drop, the undo lacks the parts of intact runs.

A table is renamed during the purge of a drop, its leader is killed, and both copies of the run with
the first names are deleted. With --control, the table is not renamed.
"""

import time

from _catalog_helpers import insert_parts, sum_counter, undo_drop
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put
from _repair import IS_CONTROL, OperatorDeployment, kill_node, list_parts, require

PART_COUNT = 4500
# The former runs expire after seconds instead of 8 minutes.
NODE_OPTIONS = ("--gc-retention", "2", "--no-gc")

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server", *NODE_OPTIONS)
    commit_mutations(node, create_put("t", "new/part"))

    def insert_run(prefix):
        flush_count = sum_counter([node], "catalog.flushes")
        names = insert_parts(node, "t", prefix, PART_COUNT)
        wait_until(lambda: sum_counter([node], "catalog.flushes") > flush_count, "the flush")
        time.sleep(2)
        return set(names)

    insert_run("old/a/")
    lost_keys = deployment.list_keys("pool/packs/")
    require(len(lost_keys) == 2, f"the copies of the first run are {lost_keys}")
    intact_names = insert_run("old/b/")
    drop = commit_mutations(node, create_mutation("drop", "t", prefix="old/"))
    if not IS_CONTROL:
        commit_mutations(node, create_mutation("rename_namespace", "t", to_namespace="u"))
        time.sleep(0.5)
    kill_node(node)
    for key in lost_keys:
        deployment.send_store_request("DELETE", key)
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--verify-data", "--timeout", "2"
    )
    require(exit_code == 0 and report["losses"], f"the repair gave {exit_code}: {report}")
    print("listed losses:", [(loss["namespace"], loss["message"]) for loss in report["losses"]])

    node = deployment.start_node("server", *NODE_OPTIONS)
    findings = []
    for index, delay_s in enumerate((0, 15)):
        time.sleep(delay_s)
        status, reply = undo_drop(node, "t", drop["operation_id"], "old/", f"restored_{index}")
        print(f"undo after {delay_s} s: {status} {reply}")
        if absent_names := intact_names - set(list_parts(node, f"restored_{index}")):
            findings.append(
                f"after {delay_s} s the undo gets {status}, and lacks {len(absent_names)} of the "
                f"{PART_COUNT} parts of the intact run"
            )
    report_findings(findings, "the undo has all parts of the intact run")

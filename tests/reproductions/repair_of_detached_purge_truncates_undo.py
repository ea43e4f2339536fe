#!/usr/bin/env python3
"""After the repair of one lost purge record of a renamed table, the undo silently lacks parts.

The table is renamed during the purge of a drop, and one segment of that purge is truncated. With
--control, the table is not renamed.
"""

import time

from _catalog_helpers import insert_parts, sum_counter, undo_drop
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put
from _repair import IS_CONTROL, OperatorDeployment, kill_node, list_parts, require
from _repair_helpers import inspect_object, list_slot_keys

PART_COUNT = 5000
# The former runs expire after seconds instead of 8 minutes.
NODE_OPTIONS = ("--gc-retention", "2", "--no-gc")

with OperatorDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server", *NODE_OPTIONS)
    commit_mutations(node, create_put("t", "new/part"), create_put("u", "part"))
    commit_mutations(node, create_mutation("remove", "u", name="part"))
    dropped_names = set(insert_parts(node, "t", "old/", PART_COUNT))
    wait_until(lambda: sum_counter([node], "catalog.flushes") > 0, "the flush")
    time.sleep(2)
    drop = commit_mutations(node, create_mutation("drop", "t", prefix="old/"))
    if not IS_CONTROL:
        commit_mutations(node, create_mutation("rename_namespace", "t", to_namespace="u"))
    wait_until(
        lambda: (
            sum_counter([node], "node.former_purges") >= 3
            if not IS_CONTROL
            else sum_counter([node], "node.parts_purged") > 1000
        ),
        "the purge",
    )
    time.sleep(0.1)
    kill_node(node)

    field = "is_purge" if IS_CONTROL else "is_former_purge"
    keys = [
        key
        for key in sorted(list_slot_keys(deployment))
        if any(change[field] for change in inspect_object(deployment, key).get("changes", []))
    ]
    require(len(keys) >= 3, f"the segments of the purge are {keys}")
    deployment.send_store_request(
        "PUT", keys[1], deployment.send_store_request("GET", keys[1])[:40]
    )
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
    )
    require(exit_code == 0 and report["losses"], f"the repair gave {exit_code}: {report}")
    print("listed losses:", report["losses"])

    node = deployment.start_node("server", *NODE_OPTIONS)
    findings = []
    for index, delay_s in enumerate((0, 20)):
        time.sleep(delay_s)
        status, reply = undo_drop(node, "t", drop["operation_id"], "old/", f"restored_{index}")
        # A part that the lost record has removed may be back in its table.
        names = set(list_parts(node, f"restored_{index}")) | set(list_parts(node, "t"))
        print(f"undo after {delay_s} s: {status} {reply}")
        if absent_names := dropped_names - names:
            findings.append(
                f"after {delay_s} s the undo gets {status}, and {len(absent_names)} of "
                f"{PART_COUNT} parts are absent"
            )
    report_findings(findings, "the undo has all parts")

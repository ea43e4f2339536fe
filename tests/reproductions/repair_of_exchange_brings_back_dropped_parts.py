#!/usr/bin/env python3
"""The repair of an exchange's lost resolution brings back the parts of an intact, permanent drop.

The tables are exchanged during the purge of the drop, and that purge ends before the crash. With
--control, they are exchanged after the purge.
"""

import time

from _catalog_helpers import insert_parts, sum_counter
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put
from _repair import IS_CONTROL, OperatorDeployment, kill_node, list_parts, require
from _repair_helpers import inspect_object, list_slot_keys

PART_COUNT = 1200

with OperatorDeployment("--latency", "s3") as deployment:
    # With this limit, the table is flushed at once. The default needs 4 MiB of manifests.
    node = deployment.start_node("server", "--no-gc", "--catalog-limit", "1MiB")
    commit_mutations(node, create_put("t", "from_t"), create_put("u", "from_u"))
    dropped_names = set(insert_parts(node, "t", "old/", PART_COUNT))
    wait_until(lambda: sum_counter([node], "catalog.flushes") > 0, "the flush")
    time.sleep(2)

    def wait_for_purge():
        wait_until(lambda: sum_counter([node], "node.parts_purged") >= PART_COUNT, "the purge")
        time.sleep(0.5)

    commit_mutations(node, create_mutation("drop", "t", prefix="old/", permanent=True))
    if IS_CONTROL:
        wait_for_purge()
    commit_mutations(node, create_mutation("exchange_namespaces", "t", to_namespace="u"))
    wait_for_purge()
    require(IS_CONTROL or sum_counter([node], "node.former_purges") > 0, "the purge ended early")
    kill_node(node)

    keys = [
        key
        for key in sorted(list_slot_keys(deployment))
        if any(
            change["namespace_name"] == "t" and change["is_transfer"]
            for change in inspect_object(deployment, key).get("changes", [])
        )
    ]
    require(len(keys) == 1, f"the segments with the resolution are {keys}")
    deployment.send_store_request(
        "PUT", keys[0], deployment.send_store_request("GET", keys[0])[:40]
    )
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
    )
    require(report.get("losses"), f"the repair gave {exit_code}: {report}")
    print("deed repair exits with", exit_code)
    print("deed fsck exits with", deployment.run_command("fsck").returncode)

    node = deployment.start_node("reader", "--no-gc")
    findings = []
    for namespace, expected_names in (("t", {"from_u"}), ("u", {"from_t"})):
        if (names := set(list_parts(node, namespace))) != expected_names:
            findings.append(
                f"{namespace} has {len(names & dropped_names)} permanently dropped parts, and "
                f"{sorted(names - dropped_names)}"
            )
    report_findings(findings, "the exchange is complete, and no dropped part is back")

#!/usr/bin/env python3
"""S108, S152: `deed repair --discard-lost` undoes half of an exchange whose records are intact.

A segment with one publish into an unrelated table is lost. After it, the same log has inserts into
`live`, their flush, and the exchange of `live` and `staging`. Half of the names occur in both
tables. The repair has no --divide-transactions. In the control, nothing is flushed.
"""

import contextlib
import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, call_api, commit, kill_node, publish, require
from _repair_helpers import SMALL_CATALOG
from _shards import sum_counter

# Each part is identified by its name and the table into which it was inserted.
OLD_PARTS = {(f"all_{index}", "old") for index in range(400)}
NEW_PARTS = {(f"all_{index}", "new") for index in range(200, 600)}


def commit_mutations(node, mutations):
    status, outcome = commit(node, mutations)
    require(status == 200, f"a transaction returned {outcome}")


def insert_parts(node, namespace, parts):
    put = {"type": "put", "namespace": namespace, "empty": True}
    commit_mutations(
        node, [put | {"name": name, "attributes": {"table": table}} for name, table in parts]
    )


def list_tagged_parts(node, namespace):
    target = f"/v1/namespaces/{namespace}/parts?limit=10000&include_attributes=true"
    status, page = call_api(node, "GET", target)
    require(status == 200, f"the listing of {namespace} returned {page}")
    return {(part["name"], part["attributes"]["table"]) for part in page["parts"]}


with contextlib.ExitStack() as stack:
    for _ in range(4):  # A checkpoint may cover the lost segment.
        stack.close()
        deployment = stack.enter_context(OperatorDeployment())
        node = deployment.start_node("server", "--no-gc", *([] if IS_CONTROL else SMALL_CATALOG))
        insert_parts(node, "staging", NEW_PARTS)
        commit_mutations(node, [{"type": "set_properties", "namespace": "live"}])
        time.sleep(4)  # The leader writes a checkpoint.
        lost_key = publish(node, "unrelated", "part", b"data")[1]["evidence"]["segment_key"]
        insert_parts(node, "live", OLD_PARTS)
        time.sleep(0.4)
        require(IS_CONTROL or sum_counter([node], "catalog.flushes") > 1, "a flush is missing")
        commit_mutations(
            node, [{"type": "exchange_namespaces", "namespace": "staging", "to_namespace": "live"}]
        )
        require(list_tagged_parts(node, "live") == NEW_PARTS, "the exchange is incomplete")
        time.sleep(0.1)
        kill_node(node)
        deployment.send_store_request("DELETE", f"pool/{lost_key}")
        exit_code, report = deployment.run_json("repair", "--discard-lost", "--timeout", "2")
        if exit_code != 0 or any(loss["part"] == "" for loss in report["losses"]):
            break
    findings = []
    if exit_code == 0:  # A repair may refuse to divide the exchange.
        print("listed losses:", [(loss["namespace"], loss["message"]) for loss in report["losses"]])
        node = deployment.start_node("reader", "--no-gc")
        live, staging = (list_tagged_parts(node, name) for name in ("live", "staging"))
        if (live, staging) != (NEW_PARTS, OLD_PARTS):
            findings.append(
                f"after a repair without --divide-transactions, `live` has {len(live & OLD_PARTS)} "
                "parts that the intact exchange has moved away, and "
                f"{len((NEW_PARTS | OLD_PARTS) - live - staging)} parts are in neither table"
            )

report_findings(findings, f"the repair exited with {exit_code}, and did not divide the exchange")

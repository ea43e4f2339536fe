#!/usr/bin/env python3
"""B4, S124: after a repair during a split, the collector deletes the parts of an intact table.

The nodes are killed after the decision of a split and before its resolution. One earlier segment of
the root's log, with unrelated publishes, is truncated. The repair makes the root's stored parts
resident, so the resolution leaves them in the root while the children inherit them, with one
reference for both. After the repair, `t` is copied and dropped. Its parts come back with the join,
and a second drop releases the references of the copy. In the control, the split finishes before the
kill.
"""

import contextlib
import time

from _deployment import report_findings, wait_until
from _repair import OperatorDeployment, commit, list_parts, list_segments, require, stop_node
from _repair_helpers import (
    SMALL_CATALOG,
    has_internal_part,
    inspect_object,
    interrupt_split,
    read_file,
)
from _shards import sum_counter

DROP = {"type": "drop", "namespace": "t", "permanent": True}


def truncate_segment_before_intent(deployment, log_prefix):
    has_seen_intent = False
    for key in sorted(list_segments(deployment, log_prefix), reverse=True):
        if has_seen_intent:
            deployment.send_store_request(
                "PUT", key, deployment.send_store_request("GET", key)[:-5]
            )
            return
        changes = inspect_object(deployment, key).get("changes", [])
        has_seen_intent = any(has_internal_part(change, "added", "i") for change in changes)
    require(False, "the root's log has no intent")


def commit_mutation(node, mutation):
    status, outcome = commit(node, [mutation], timeout_ms=20000)
    require(status == 200, f"{mutation} returned {outcome}")


with contextlib.ExitStack() as stack:
    for _ in range(4):  # A checkpoint may cover the truncated segment.
        stack.close()
        deployment = stack.enter_context(OperatorDeployment())
        contents, log_prefix = interrupt_split(deployment, *SMALL_CATALOG)
        truncate_segment_before_intent(deployment, log_prefix)
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
        )
        require(exit_code == 0, f"the repair gave {report}")
        if report["losses"]:
            break
    print("listed losses:", [loss["message"] for loss in report["losses"]])
    time.sleep(1)  # New operation ids are above the horizon.
    node = deployment.start_node("server", "--no-gc", "--max-shards", "2", "--join-delay", "5")
    require(set(contents) <= set(list_parts(node, "t")), "the repair has lost earlier parts")
    commit_mutation(node, {"type": "snapshot", "namespace": "t", "to_namespace": "copy"})
    commit_mutation(node, DROP)
    require(list_parts(node, "t") == {}, "the drop has left parts")
    wait_until(lambda: list_parts(node, "t") or sum_counter([node], "shard.joins"), "the join")
    returned_count = len(list_parts(node, "t"))
    commit_mutation(node, DROP)
    stop_node(node)
    exit_code, result = deployment.run_json("gc", "run", "--retention", "0", "--rounds", "16")
    print(f"gc run exited with {exit_code}: {result}")
    node = deployment.start_node("reader", "--no-gc")
    lost_count = sum(
        read_file(node, "copy", name) != (200, content) for name, content in contents.items()
    )

findings = [f"{returned_count} dropped parts came back with the join"] if returned_count else []
if lost_count:
    findings.append(f"the collector deleted {lost_count} of the {len(contents)} parts of `copy`")
report_findings(findings, "the drop is final, and the copy is whole")

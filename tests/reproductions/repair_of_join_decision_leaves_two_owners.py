#!/usr/bin/env python3
"""B1, B2, DMG2: after a repair, a name has one shard, and an acknowledged write is read on any
node.

A table is joined. Its three leaders are killed after the root has resolved the join, and before the
second child has. The segment with the decision, in the first child's log, is truncated, and the
pool is repaired. A fourth node, which has kept running, then overwrites a name of the second child.
With --control, no segment is truncated.
"""

import contextlib
import threading
import time

from _deployment import build_tar, report_findings
from _losses_helpers import ResolutionProxy, truncate_object
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    call_api,
    get_log_prefix,
    kill_node,
    publish,
    require,
)
from _repair_helpers import (
    SMALL_CATALOG,
    SPLIT_OPTIONS,
    has_internal_part,
    inspect_object,
    list_slot_keys,
    publish_parts,
    read_file,
)
from _shards import split_namespace

has_decision = threading.Event()


def start_node(deployment, server_id):
    proxy = ResolutionProxy(deployment.endpoint, has_decision, drops_later_writes=False)
    deployment.endpoint = proxy.url
    node = deployment.start_node(server_id, "--no-gc", *SPLIT_OPTIONS, *SMALL_CATALOG)
    deployment.endpoint = proxy.endpoint
    return node | {"proxy": proxy}


def split_over_four_nodes(deployment):
    """Returns the nodes by the shard that they lead, with "" for none."""
    nodes = [start_node(deployment, "first")]
    publish_parts(nodes[0], "t", 600)
    time.sleep(2)  # The leader flushes its catalog.
    nodes += [start_node(deployment, server_id) for server_id in ("second", "third", "fourth")]
    time.sleep(3)  # The nodes learn of each other.
    split_namespace(nodes, "t")
    time.sleep(0.5)
    return {
        ",".join(call_api(node, "GET", "/v1/status")[1]["led_namespaces"]): node for node in nodes
    }


def interrupt_join(deployment):
    """Returns the surviving node, a name of the second child, and the decision's segment key.

    Returns None if the shards shared a leader, so that the root has not resolved the join alone.
    """
    nodes = split_over_four_nodes(deployment)
    if set(nodes) != {"", "t", "t#1", "t#2"}:
        return None
    survivor = nodes.pop("")
    child_log_prefix = get_log_prefix(publish(nodes["t#2"], "other", "part", b"data")[1])
    name = next(
        name
        for name in (f"name_{index}" for index in range(30))
        if get_log_prefix(publish(survivor, "t", name, b"older")[1]) == child_log_prefix
    )
    earlier_keys = list_slot_keys(deployment)
    has_decision.clear()
    nodes["t#2"]["proxy"].drops_later_writes = True
    require(has_decision.wait(40), "timeout after 40 s while waiting for the decision of the join")
    time.sleep(0.12)
    for node in nodes.values():
        kill_node(node)
    changes = [
        (key, change)
        for key in sorted(list_slot_keys(deployment) - earlier_keys)
        for change in inspect_object(deployment, key).get("changes", [])
    ]
    keys = [key for key, change in changes if has_internal_part(change, "added", "d")]
    resolved_shards = {
        change["namespace_name"] for _, change in changes if has_internal_part(change, "added", "m")
    }
    is_partial = "t" in resolved_shards and "t\x002" not in resolved_shards
    return (survivor, name, keys[0]) if keys and is_partial else None


with contextlib.ExitStack() as stack:
    for _ in range(6):
        stack.close()
        deployment = stack.enter_context(OperatorDeployment())
        if state := interrupt_join(deployment):
            break
    require(state, "the shards shared a leader in each of 6 tries")
    survivor, name, decision_key = state
    if not IS_CONTROL:
        truncate_object(deployment, decision_key)
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
    )
    require(exit_code == 0, f"the repair gave {report}")
    print("listed losses:", [loss["message"] for loss in report["losses"]])
    time.sleep(1)  # New operation ids are above the horizon.

    target = f"/v1/namespaces/t/parts/{name}?overwrite=true&timeout_ms=20000"
    status = call_api(survivor, "PUT", target, build_tar({"data": b"newer"}))[0]
    time.sleep(1)
    content = read_file(deployment.start_node("reader", "--no-gc"), "t", name)
    print(f"the survivor reads {read_file(survivor, 't', name)}")
    fsck_exit_code, report = deployment.run_json("fsck")
    print("problems:", {problem["kind"] for problem in report.get("problems", [])})

summary = (
    f"after an overwrite got {status}, a new node reads {content}; fsck exits with {fsck_exit_code}"
)
report_findings([summary] * (status == 200 and content != (200, b"newer")), summary)

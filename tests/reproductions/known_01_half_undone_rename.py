#!/usr/bin/env python3
"""The segments of one side of a rename across namespaces are lost, and `deed repair --discard-lost`
runs.

The part must have one name afterwards, or the repair must name both namespaces. The control loses
the segments of an unrelated publish.
"""

import time

from _deployment import report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    kill_node,
    list_parts,
    list_segments,
    publish,
    require,
)


def run_case(lost_namespace):
    """Returns the finding after the loss of the records of `lost_namespace`, or None."""
    with OperatorDeployment() as deployment:
        nodes = {name: deployment.start_node(name, "--no-gc") for name in ("source", "target")}
        log_prefixes = {}
        for name, node in nodes.items():
            status, outcome = publish(node, name, "part" if name == "source" else "other", b"data")
            require(status == 200, "a publish failed")
            log_prefixes[name] = (
                "pool/" + outcome["evidence"]["segment_key"].rsplit("/", 1)[0] + "/"
            )
        time.sleep(4)
        node, log_prefix = nodes[lost_namespace], log_prefixes[lost_namespace]
        earlier_keys = list_segments(deployment, log_prefix)
        if IS_CONTROL:
            require(
                publish(node, lost_namespace, "unrelated", b"data")[0] == 200, "a publish failed"
            )
            lost_keys = list_segments(deployment, log_prefix) - earlier_keys
        rename = {
            "type": "rename",
            "namespace": "source",
            "name": "part",
            "to_namespace": "target",
            "to_name": "part",
        }
        require(commit(nodes["source"], [rename])[0] == 200, "the rename failed")
        time.sleep(0.5)
        if not IS_CONTROL:
            lost_keys = list_segments(deployment, log_prefix) - earlier_keys
        require(publish(node, lost_namespace, "later", b"data")[0] == 200, "a publish failed")
        for process in nodes.values():
            kill_node(process)
        for key in lost_keys:
            deployment.send_store_request("DELETE", key)
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--timeout", "3"
        )
        require(exit_code == 0 and report["losses"], f"the repair gave {report}")
        node = deployment.start_node("reader")
        owners = [name for name in nodes if "part" in list_parts(node, name)]
        named = sorted({loss["namespace"] for loss in report["losses"]})
        print(
            f"{len(lost_keys)} segments of {lost_namespace} lost: the part is in {owners}; the "
            f"losses name {named}"
        )
        return (
            None
            if len(owners) == 1 or len(named) == 2
            else f"the part is in {owners}, and the repair names only {named}"
        )


report_findings(
    [finding for finding in map(run_case, ("source", "target")) if finding],
    "the part has one name, or the repair names both namespaces",
)

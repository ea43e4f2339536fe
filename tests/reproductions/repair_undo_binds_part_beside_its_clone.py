"""A repair undoes a lost move although a surviving clone of the moved part has its rows.

A part is renamed from "events" to "staging", cloned back under a new name, and removed from
"staging". The log of "staging" loses the segments of the rename and the removal. With --control,
the part comes back with a rename instead of the clone and the removal.
"""

import time

from _deployment import read_part, report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    get_log_prefix,
    kill_node,
    list_parts,
    list_segments,
    publish,
    require,
)


def commit_mutation(node, **mutation):
    status, outcome = commit(node, [mutation])
    require(status == 200, f"{mutation} got {status}: {outcome}")


with OperatorDeployment() as deployment:
    events, staging = (deployment.start_node(name, "--no-gc") for name in ("events", "staging"))
    require(publish(events, "events", "all_1", b"rows")[0] == 200, "a publish failed")
    log_prefix = get_log_prefix(publish(staging, "staging", "earlier", b"data")[1])
    time.sleep(4)  # Both leaders write their last checkpoints.
    earlier_keys = list_segments(deployment, log_prefix)
    commit_mutation(
        events, type="rename", namespace="events", name="all_1", to_namespace="staging", to_name="p"
    )
    names = {"namespace": "staging", "name": "p", "to_namespace": "events", "to_name": "all_2"}
    commit_mutation(events, type="rename" if IS_CONTROL else "clone", **names)
    if not IS_CONTROL:
        commit_mutation(staging, type="remove", namespace="staging", name="p")
    lost_keys = list_segments(deployment, log_prefix) - earlier_keys
    require(list(list_parts(events, "events")) == ["all_2"], "the table has other parts")
    require(publish(staging, "staging", "later", b"data")[0] == 200, "a publish failed")
    kill_node(events)
    kill_node(staging)
    for key in lost_keys:
        deployment.send_store_request("DELETE", key)
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "3"
    )
    require(exit_code == 0 and report["losses"], f"the repair gave {report}")
    node = deployment.start_node("reader")
    parts = list_parts(node, "events")
    copies = [name for name in parts if read_part(node, "events", name) == (200, b"rows")]

report_findings(
    [f"after the repair, the table has the rows in {copies}"] * (len(copies) > 1),
    f"the rows are in {copies}",
)

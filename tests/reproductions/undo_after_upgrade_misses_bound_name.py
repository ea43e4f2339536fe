#!/usr/bin/env python3
"""VIEW10, docs/views.md (Restoring beside merges): a drop is undone beside newer parts only if its
transaction bound no name. Here a node of 0.5.0 commits a merge as the drop of its sources' prefix
and the put of its output. The pool is upgraded, and the drop is undone.

With --control, the pool is not upgraded. It needs the build of 0.5.0 in build/release-0.5.
"""

from _deployment import report_findings
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    create_put,
    format_reply,
    restore_state,
    select_previous_release,
)
from _repair import OperatorDeployment, list_parts, start_previous_node, stop_node

SOURCE_NAMES = ["day_1/part_0", "day_1/part_1"]

select_previous_release("release-0.5", "0.5.0")
with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "server-0")
    commit_mutations(node, *(create_put("t", name) for name in SOURCE_NAMES))
    drop = create_mutation("drop", "t", prefix="day_1/")
    drop_id = commit_mutations(node, drop, create_put("t", "merged"))["operation_id"]
    stop_node(node)
    if IS_CONTROL:
        node = start_previous_node(deployment, "server-0")
    else:
        node = deployment.start_node("server-0")
    status, reply = restore_state(
        node, "t", to_namespace="t", before=drop_id, prefix="day_1/", keep_existing=True
    )
    names = sorted(list_parts(node, "t"))
summary = f"the undo got {status}, and the table has {names}"
print(format_reply(reply))
report_findings([summary] * (names != ["merged"]), summary)

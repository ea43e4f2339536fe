#!/usr/bin/env python3
"""docs/views.md (Restoring beside merges): a drop is undone beside other parts only if the table
has had no restore since. Here a restore fails beside the output of a merge. That output is dropped,
and the restore is repeated with its Idempotency-Key, so it binds the sources. The drop is undone.

With --control, the repetition has a new key.
"""

from _deployment import generate_operation_id, report_findings
from _leads_helpers import (
    IS_CONTROL,
    commit_mutations,
    create_mutation,
    create_put,
    fill_table,
    format_reply,
    get_json,
    restore_state,
)
from _repair import OperatorDeployment, call_api, list_parts, require

SOURCE_NAMES = ["small/0", "small/1"]


def send_restore(node, revision, key):
    request = {"to_namespace": "t", "revision": revision, "keep_existing": True}
    return call_api(node, "POST", "/v1/namespaces/t/restores", request, {"Idempotency-Key": key})


with OperatorDeployment() as deployment:
    node = deployment.start_node("a")
    fill_table(node, "t", 1500, prefix="large/")  # The first transaction of the restore commits.
    commit_mutations(node, *(create_put("t", name) for name in SOURCE_NAMES))
    revision = get_json(node, "/v1/namespaces/t/views", "POST")["revision"]
    removals = (create_mutation("remove", "t", name=name) for name in SOURCE_NAMES)
    commit_mutations(node, create_put("t", "merged/0"), *removals)
    key = generate_operation_id()
    require(send_restore(node, revision, key)[0] == 412, "the restore has ignored the merge")
    drop_id = commit_mutations(node, create_mutation("drop", "t", prefix="merged/"))["operation_id"]
    status, reply = send_restore(node, revision, generate_operation_id() if IS_CONTROL else key)
    print(f"the repetition got {status}: {format_reply(reply)}")
    status, reply = restore_state(
        node, "t", to_namespace="t", before=drop_id, prefix="merged/", keep_existing=True
    )
    names = sorted(name for name in list_parts(node, "t") if not name.startswith("large/"))
summary = f"the undo got {status}, and the table has {names}"
report_findings([summary] * ("merged/0" in names and len(names) > 1), summary)

#!/usr/bin/env python3
"""VIEW3, VIEW10: the undo of a drop brings back exactly the dropped parts, and duplicates no rows.

One transaction moves a part to another table, and drops the rest of its partition. The part later
returns under another name. With --control, the move and the drop are two transactions.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup


def create_rename(namespace, name, to_namespace, to_name):
    source = {"type": "rename", "namespace": namespace, "name": name}
    return source | {"to_namespace": to_namespace, "to_name": to_name}


with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    connection.publish_part("events", "p_1", b"rows that are kept")
    connection.publish_part("events", "p_2", b"rows that are dropped")
    move = create_rename("events", "p_1", "staging", "p_1")
    mutations = [{"type": "drop", "namespace": "events", "prefix": "p_"}]
    if "--control" in sys.argv:
        connection.commit_transaction([move])
    else:
        mutations.insert(0, move)
    drop_id = connection.commit_transaction(mutations)["operation_id"]
    connection.commit_transaction([create_rename("staging", "p_1", "events", "p_3")])
    undo = {"before": drop_id, "to_namespace": "events", "prefix": "p_", "keep_existing": True}
    status, reply = connection.send_json(
        "POST",
        "/v1/namespaces/events/restores",
        json.dumps(undo),
        {"Idempotency-Key": generate_operation_id()},
    )
    if status not in (200, 412):
        fail_setup(f"the undo got status {status}, {reply}")
    manifest_ids = {p["name"]: p["manifest_id"] for p in connection.list_page("events")["parts"]}
has_duplicate = len(set(manifest_ids.values())) < len(manifest_ids)
report_findings(
    [f"after the undo, p_1 and p_3 of {sorted(manifest_ids)} have the same rows"] * has_duplicate,
    f"the undo got {status}, and the table has {sorted(manifest_ids)}",
)

#!/usr/bin/env python3
"""VIEW4, VIEW5: a restore that answers 200 has given the target its state.

Two restores of different revisions into one target have the same Idempotency-Key. The revision of
the second was restored there once before, with another key. With --control, each has its own key.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    revisions = []
    for name in ("first", "second"):
        connection.publish_part("source", name)
        revisions.append(connection.list_page("source")["revision"])

    def drop_and_restore(revision, key):
        connection.commit_transaction([{"type": "drop", "namespace": "target"}])
        body = json.dumps({"to_namespace": "target", "revision": revision, "restart": True})
        path = "/v1/namespaces/source/restores"
        return connection.send_json("POST", path, body, {"Idempotency-Key": key})[0]

    shared_key = generate_operation_id()
    statuses = [
        drop_and_restore(revisions[1], generate_operation_id()),
        drop_and_restore(revisions[0], shared_key),
    ]
    if statuses != [200, 200]:
        fail_setup(f"the first restores got {statuses}")
    last_key = generate_operation_id() if "--control" in sys.argv else shared_key
    status = drop_and_restore(revisions[1], last_key)
    part_count = len(connection.list_page("target")["parts"])
summary = f"the restore got {status}, and the target has {part_count} of 2 parts"
report_findings([summary] * (status == 200 and part_count != 2), summary)

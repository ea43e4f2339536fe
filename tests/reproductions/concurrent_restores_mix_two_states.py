#!/usr/bin/env python3
"""VIEW4, VIEW5: two restores without keep_existing both get 200, and the target has neither state.

They restore different revisions into one empty target at the same time. With --same-key, they share
an Idempotency-Key, whose reuse for another state must get 422. With --control, they run in turn.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import generate_operation_id, report_findings
from _log import IS_CONTROL, LogDeployment
from _shards import Connection

with LogDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server0")
    connection = Connection(node)
    revisions = []
    for name in ("first", "second"):
        connection.publish_part("source", name)
        revisions.append(connection.list_page("source")["revision"])
        connection.commit_transaction([{"type": "drop", "namespace": "source"}])
    shared_key = generate_operation_id() if "--same-key" in sys.argv else None

    def restore_revision(revision):
        body = json.dumps({"to_namespace": "target", "revision": revision})
        headers = {"Idempotency-Key": shared_key} if shared_key else {}
        path = "/v1/namespaces/source/restores"
        return Connection(node).send_json("POST", path, body, headers)[0]

    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        statuses = list(executor.map(restore_revision, revisions))
    names = [part["name"] for part in connection.list_page("target")["parts"]]
summary = f"the restores of one part each got {statuses}, and the target has {names}"
report_findings([summary] * (statuses == [200, 200]), summary)

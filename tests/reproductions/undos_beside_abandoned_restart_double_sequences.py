#!/usr/bin/env python3
"""SEQ3, VIEW4: the undo of a removal with `restart` keeps the part's sequence, and succeeds.

A restore with `restart` of another table was abandoned after its first request. Then a part is
removed and brought back 35 times. With --control, that restore was finished.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup

PUT = {"type": "put", "empty": True}


def send_restore(source, body, key, **query):
    return connection.send_json(
        "POST",
        f"/v1/namespaces/{source}/restores",
        json.dumps(body | {"to_namespace": "events", "keep_existing": True}),
        {"Idempotency-Key": key},
        **query,
    )


findings = []
with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    for batch in range(4):
        names = [f"copied/{batch}_{index}" for index in range(5000)]
        connection.commit_transaction([PUT | {"namespace": "other", "name": n} for n in names])
    state, key = {"revision": connection.list_page("other")["revision"]}, generate_operation_id()
    reply = send_restore("other", state | {"restart": True}, key, timeout_ms=400)[1]
    if not reply.get("truncated"):
        fail_setup(f"the first request must be truncated: {reply}")
    while "--control" in sys.argv and reply.get("truncated"):
        reply = send_restore("other", state | {"start_after": reply["next_start_after"]}, key)[1]
    changes = []
    for index in range(35):
        part = {"namespace": "events", "name": f"own/{index:02}"}
        sequence = connection.commit_transaction([PUT | part])["parts"][0]["sequence"]
        removal = connection.commit_transaction([part | {"type": "remove"}])
        undo = {"before": removal["operation_id"], "prefix": part["name"], "restart": True}
        status, reply = send_restore("events", undo, generate_operation_id())
        if status != 200:
            findings.append(f"undo {index + 1} got status {status}, {reply.get('message')}")
            break
        restored = connection.list_page("events", prefix=part["name"])["parts"][0]["sequence"]
        if restored != sequence:
            changes.append(restored)
    if changes:
        findings.append(
            f"{len(changes)} undos changed the sequence, to {changes[0]}..{changes[-1]}"
        )
    rename = {"type": "rename_namespace", "namespace": "events", "to_namespace": "renamed"}
    status, outcome = connection.send_transaction([rename])
    if status != 200:
        findings.append(f"the rename got status {status}, {outcome.get('message')}")
report_findings(findings, "each undo kept its sequence")

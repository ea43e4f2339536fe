#!/usr/bin/env python3
"""SEQ1: a restore with `restart` adds an offset beside an unfinished one of another table.

`events` is dropped, refilled by a snapshot of `other`, and dropped again. Between two requests of
the undo of the second drop, the first is undone too. With --control, an exchange refills it.
"""

import collections
import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup, use_store_latency

REFILL_TYPE = "exchange_namespaces" if "--control" in sys.argv else "snapshot"


def commit_puts(connection, namespace, prefix, part_count):
    put = {"type": "put", "namespace": namespace, "empty": True}
    connection.commit_transaction([put | {"name": f"{prefix}{i}"} for i in range(part_count)])


def send_restore(connection, source, body, key, timeout_ms=30000):
    for _ in range(20):
        status, reply = connection.send_json(
            "POST",
            f"/v1/namespaces/{source}/restores",
            json.dumps(body | {"to_namespace": "events", "keep_existing": True}),
            {"Idempotency-Key": key},
            timeout_ms=timeout_ms,
        )
        if status in (200, 412):
            return reply
    return fail_setup(f"the restore of {source} got status {status}, {reply}")


with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    connection = Connection(deployment.start_node("server"))
    commit_puts(connection, "events", "dropped_", 4)
    drop = connection.commit_transaction([{"type": "drop", "namespace": "events"}])
    commit_puts(connection, "other", "last_", 4)  # The last page has the lowest sequences.
    commit_puts(connection, "other", "first_", 5000)
    refill = {"type": REFILL_TYPE, "namespace": "other", "to_namespace": "events"}
    connection.commit_transaction([refill])
    state, key = (
        {
            "before": connection.commit_transaction([{"type": "drop", "namespace": "events"}])[
                "operation_id"
            ]
        },
        generate_operation_id(),
    )
    reply = send_restore(connection, "events", state | {"restart": True}, key, timeout_ms=1500)
    if not reply.get("truncated"):
        fail_setup(f"the first request must be truncated: {reply}")
    undo = {"before": drop["operation_id"], "restart": True}
    send_restore(connection, "events", undo, generate_operation_id())
    while reply.get("truncated"):
        body = state | {"start_after": reply["next_start_after"]}
        reply = send_restore(connection, "events", body, key)
    names = collections.defaultdict(list)
    for part in connection.list_page("events", limit=10000)["parts"]:
        names[part["sequence"]].append(part["name"])
repeated = {sequence: group for sequence, group in names.items() if len(group) > 1}
report_findings(
    [f"the table repeats sequences: {repeated}"] * bool(repeated),
    f"all {len(names)} sequences are unique",
)

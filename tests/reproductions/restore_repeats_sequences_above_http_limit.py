#!/usr/bin/env python3
"""SEQ1, SEQ3: an insert during a restore gets a higher sequence than all parts of the state.

The table has a stated sequence of 2^53, the limit of HTTP, so its later parts have higher ones.
A writer inserts between the restores of two prefixes. With --control, that sequence is 2^52.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup

STATED_SEQUENCE = 2**52 if "--control" in sys.argv else 2**53


def create_puts(namespace, prefix):
    put = {"type": "put", "namespace": namespace, "empty": True}
    return [put | {"name": f"{prefix}{index}"} for index in range(4)]


def restore_prefix(connection, revision, prefix):
    body = {"revision": revision, "to_namespace": "copy", "prefix": prefix, "keep_existing": True}
    status, reply = connection.send_json(
        "POST",
        "/v1/namespaces/events/restores",
        json.dumps(body),
        {"Idempotency-Key": generate_operation_id()},
    )
    if status not in (200, 412):
        fail_setup(f"the restore of prefix {prefix} got status {status}, {reply}")


with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    connection.commit_transaction([create_puts("events", "a_")[0] | {"sequence": STATED_SEQUENCE}])
    connection.commit_transaction(create_puts("events", "b_"))
    revision = connection.list_page("events")["revision"]
    restore_prefix(connection, revision, "a_")
    connection.commit_transaction(create_puts("copy", "c_"))
    restore_prefix(connection, revision, "b_")
    sequences = {p["name"]: p["sequence"] for p in connection.list_page("copy")["parts"]}
has_duplicate = len(set(sequences.values())) < len(sequences)
report_findings(
    [f"the target repeats sequences: {sequences}"] * has_duplicate, "all sequences are unique"
)

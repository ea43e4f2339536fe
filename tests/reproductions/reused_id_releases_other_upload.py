#!/usr/bin/env python3
"""OUT2, TX9: an upload stays staged after `unresolved`, so other content for an id gives 422.

An id commits one upload. A second upload with other content is sent with that id while the store
refuses requests, and again after the node's lookup of unresolved uploads, which comes 60 s after
its start. With --control, the repetition precedes that lookup.
"""

import os
import time

from _clients import IS_CONTROL, set_faults
from _deployment import Deployment, build_tar, generate_operation_id, report_findings
from _shards import Connection, fail_setup

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    lookup_time = time.monotonic() + 62
    connection.publish_part("table", "first")
    puts = []
    for _ in range(2):
        archive = build_tar({"data": os.urandom(3 << 20)})
        _, upload = connection.send_json("POST", "/v1/namespaces/table/uploads", archive)
        puts.append({"type": "put", "namespace": "table", "name": "part"} | upload)
    time.sleep(2)  # The API does not show when the blobs of an upload are stored.
    operation_id = generate_operation_id()
    faults = {"key_prefix": "pool/logs/", "methods": ["PUT"], "error_before_apply": 1}
    set_faults(deployment, faults)
    statuses = [connection.send_transaction([put], operation_id, timeout_ms=300)[0] for put in puts]
    set_faults(deployment, {})
    if statuses != [504, 504]:
        fail_setup(f"the transactions during the fault got {statuses}")
    connection.commit_transaction(puts[:1], operation_id)
    time.sleep(0 if IS_CONTROL else max(0, lookup_time - time.monotonic()))
    status, _ = connection.send_transaction(puts[1:], operation_id)
report_findings(
    [f"other content for a committed id got {status}"] * (status != 422),
    "other content for a committed id got 422",
)

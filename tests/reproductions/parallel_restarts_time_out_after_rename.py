#!/usr/bin/env python3
"""VIEW3: concurrent restores with `restart` of different prefixes of one table all succeed.

Each of 64 partitions of 3 parts is dropped, and the table is renamed. One request for each brings
it back under the new name. The store has the latency of S3. With --control, there is no rename.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, use_store_latency

TARGET = "events" if "--control" in sys.argv else "renamed"
PREFIXES = [f"partition{index}/" for index in range(64)]


def send_restore(prefix, drop):
    body = {"to_namespace": TARGET, "before": drop["operation_id"], "prefix": prefix}
    return Connection(node).send_json(
        "POST",
        "/v1/namespaces/events/restores",
        json.dumps(body | {"keep_existing": True, "restart": True}),
        {"Idempotency-Key": generate_operation_id()},
    )


with Deployment() as deployment, ThreadPoolExecutor(len(PREFIXES)) as executor:
    use_store_latency(deployment, "s3")
    node = deployment.start_node("server")
    connection = Connection(node)
    put = {"type": "put", "namespace": "events", "empty": True}
    connection.commit_transaction(
        [put | {"name": f"{prefix}{index}"} for prefix in PREFIXES for index in range(3)]
    )
    drops = [
        connection.commit_transaction([{"type": "drop", "namespace": "events", "prefix": prefix}])
        for prefix in PREFIXES
    ]
    connection.publish_part("events", "remaining")
    if TARGET != "events":
        connection.commit_transaction(
            [{"type": "rename_namespace", "namespace": "events", "to_namespace": TARGET}]
        )
    start_time = time.monotonic()
    errors = [
        reply for status, reply in executor.map(send_restore, PREFIXES, drops) if status != 200
    ]
    duration_s = time.monotonic() - start_time
summary = f"{len(errors)} of {len(PREFIXES)} restores failed within {duration_s:.1f} s"
report_findings([f"{summary}: {error['message']}" for error in errors[:1]], summary)

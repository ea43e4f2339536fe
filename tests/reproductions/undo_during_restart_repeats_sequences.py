#!/usr/bin/env python3
"""SEQ1: a restore with `restart` adds an offset if its sequences would repeat those of the target.

A plain undo of a drop commits between that restore's comparison and its first transaction. The
script tries several delays. With --control, the undo ends before the other restore starts.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup, use_store_latency


def commit_puts(connection, namespace):
    put = {"type": "put", "namespace": namespace, "empty": True}
    connection.commit_transaction([put | {"name": f"{namespace}_{index}"} for index in range(4)])


def send_restore(node, source, target, body):
    status, reply = Connection(node).send_json(
        "POST",
        f"/v1/namespaces/{source}/restores",
        json.dumps(body | {"to_namespace": target, "keep_existing": True}),
        {"Idempotency-Key": generate_operation_id()},
    )
    if status not in (200, 412):
        fail_setup(f"the restore of {source} got status {status}, {reply}")


findings = []
with Deployment() as deployment, ThreadPoolExecutor(1) as executor:
    use_store_latency(deployment, "s3")
    node = deployment.start_node("server")
    connection = Connection(node)
    commit_puts(connection, "other")
    restart = {"revision": connection.list_page("other")["revision"], "restart": True}
    for delay_ms in range(0, 400, 80):
        target = f"events{delay_ms}"
        commit_puts(connection, target)
        drop = connection.commit_transaction([{"type": "drop", "namespace": target}])
        undo = {"before": drop["operation_id"]}
        if "--control" in sys.argv:
            send_restore(node, target, target, undo)
            send_restore(node, "other", target, restart)
        else:
            future = executor.submit(send_restore, node, "other", target, restart)
            time.sleep(delay_ms / 1000)
            send_restore(node, target, target, undo)
            future.result()
        sequences = sorted(part["sequence"] for part in connection.list_page(target)["parts"])
        if len(set(sequences)) < len(sequences):
            findings.append(f"after a delay of {delay_ms} ms, the sequences are {sequences}")
report_findings(findings, "all sequences are unique")

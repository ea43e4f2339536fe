#!/usr/bin/env python3
"""WIDE4, WIDE5, MEM5: open uploads that each fit wait for memory, and at least one finishes.

Two clients each send 15,000 files with paths of 400 bytes to an open upload of one node with a
memory-limit of 256 MiB, and repeat a PUT that gets 503. With --control, they run one after another.
With --default-limit, the node has default settings, and each has 70,000 paths of 1,000 bytes.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection

HAS_DEFAULT_LIMIT = "--default-limit" in sys.argv
FILE_COUNT, PATH_BYTES = (70000, 1000) if HAS_DEFAULT_LIMIT else (15000, 400)
MAX_TRY_COUNT = 4
TIMEOUT_MS = 10000


def upload_part(node, name):
    """Returns the error, or None after the commit. A failed upload stays open."""
    connection = Connection(node)
    upload_id = connection.send_json("POST", "/v1/namespaces/table/open-uploads")[1]["upload_id"]
    target = f"/v1/namespaces/table/uploads/{upload_id}"
    put_numbers = []
    for index in range(FILE_COUNT):
        for _ in range(MAX_TRY_COUNT):
            status, reply = connection.send_json(
                "PUT", f"{target}/files/{index:0{PATH_BYTES}}", b"x", timeout_ms=TIMEOUT_MS
            )
            if status != 503:
                break
            connection = Connection(node)
        if status != 200:
            return f"file {index} of {name} got {status} at its last try"
        put_numbers.append(reply.get("put_number"))
    body = None if None in put_numbers else json.dumps({"put_numbers": put_numbers})  # 0.5.0
    status, reply = connection.send_json("POST", target, body)
    if status == 200:
        status, reply = connection.send_transaction(
            [{"type": "put", "namespace": "table", "name": name, "upload_id": upload_id}]
        )
    return None if status == 200 else f"the commit of {name} got {status}, {reply}"


with (
    Deployment() as deployment,
    ThreadPoolExecutor(1 if "--control" in sys.argv else 2) as executor,
):
    node = deployment.start_node(
        "server0", *([] if HAS_DEFAULT_LIMIT else ["--memory-limit", "256MiB"])
    )
    errors = list(executor.map(lambda name: upload_part(node, name), ["first", "second"]))
report_findings(errors if all(errors) else [], f"{errors.count(None)} of 2 uploads committed")

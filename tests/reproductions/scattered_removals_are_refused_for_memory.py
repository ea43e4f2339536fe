#!/usr/bin/env python3
"""MEM1, LIM2, GW5: a transaction is refused for memory only if its source manifests would not fit.

A table has 60,000 empty parts with 1 KB of attributes each. One transaction removes every 60th
part, which is about 1 MB of manifests, and a DeleteObjects call removes 1,000 others. With
--control, the removed names are adjacent.
"""

import base64
import hashlib
import os
import sys

from _deployment import (
    GATEWAY_CREDENTIALS,
    Deployment,
    report_findings,
    send_s3_request,
    wait_until,
)
from _shards import Connection, sum_counter

PART_COUNT = 60000
REMOVAL_COUNT = 1000
STRIDE = 1 if "--control" in sys.argv else PART_COUNT // REMOVAL_COUNT


def list_names(first_index):
    return [f"p{(first_index + STRIDE * index) % PART_COUNT:07}" for index in range(REMOVAL_COUNT)]


findings = []
with Deployment() as deployment:
    node = deployment.start_node("server0", "--memory-limit", "256MiB")
    connection = Connection(node)
    for start in range(0, PART_COUNT, 1000):
        connection.commit_transaction(
            [
                {
                    "type": "put",
                    "namespace": "table",
                    "name": f"p{index:07}",
                    "empty": True,
                    "attributes": {"statistics": os.urandom(500).hex()},
                }
                for index in range(start, start + 1000)
            ]
        )
    wait_until(lambda: sum_counter([node], "catalog.flushes") >= 2, "the catalog's flushes")

    status, outcome = connection.send_transaction(
        [{"type": "remove", "namespace": "table", "name": name} for name in list_names(0)]
    )
    if status != 200:
        findings.append(f"the removal of 1 MB of manifests got {status}, {outcome.get('reason')}")

    keys = "".join(f"<Object><Key>{name}</Key></Object>" for name in list_names(2001))
    body = f"<Delete>{keys}</Delete>".encode()
    headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    status, reply = send_s3_request(
        node["s3_url"], GATEWAY_CREDENTIALS, "POST", "/table", body, {"delete": ""}, headers
    )
    if status != 200 or b"<Error>" in reply:
        findings.append(f"DeleteObjects of {REMOVAL_COUNT} keys got {status}")
report_findings(findings, "both removals committed")

#!/usr/bin/env python3
"""LIM1: a part may have 100,000 files.

A node with the minimum memory-limit commits a part of 50,000 files, and a clone that adds as many.
It must either refuse the clone or read its files, and answer a batch resolve of the first part.
With --control, the node has the default limit.
"""

import json
import sys

from _collector import stage_upload
from _deployment import Deployment, report_findings, send_request
from _memory import MEMORY_LIMIT_OPTIONS
from _shards import Connection

with Deployment() as deployment:
    options = () if "--control" in sys.argv else MEMORY_LIMIT_OPTIONS
    node = deployment.start_node("server", *options)
    paths = [f"directory/{index:0100}" for index in range(100_000)]
    first_id = stage_upload(node, "table", dict.fromkeys(paths[:50_000], b"data"))
    connection = Connection(node)
    part = {"namespace": "table", "name": "narrow"}
    connection.commit_transaction([{"type": "put", **part, "upload_id": first_id}])
    second_id = stage_upload(node, "table", dict.fromkeys(paths[50_000:], b"data"))
    clone_status, _ = connection.send_transaction(
        [{"type": "clone", **part, "to_name": "wide", "upload_id": second_id}]
    )
    findings = []
    target = f"/v1/namespaces/table/parts/wide/files/{paths[0]}"
    status, body = send_request(node["url"], "GET", target)
    if clone_status not in (412, 413) and body != b"data":
        findings.append(f"the read of a committed file got status {status}, {body}")
    request = json.dumps({"parts": [{"name": "narrow"}]})
    status, body = send_request(node["url"], "POST", "/v1/namespaces/table/resolves", request)
    if status != 200:
        findings.append(f"the batch resolve of a committed part got status {status}, {body}")
    report_findings(findings, "the node reads both parts")

#!/usr/bin/env python3
"""OUT2: an id whose publish has committed other bytes gets no `committed` for an unknown upload.

The first use is `PUT .../parts/part` with an archive. The second is a transaction with an upload
that only another node has. With --control, the first use is a transaction with an upload too.
"""

import json

from _backup import IS_CONTROL, check_setup, run_main
from _deployment import (
    Deployment,
    build_tar,
    generate_operation_id,
    publish_part,
    read_part,
    report_findings,
    send_request,
)


def stage_upload(node, content):
    archive = build_tar({"data": content})
    status, body = send_request(node["url"], "POST", "/v1/namespaces/table/uploads", archive)
    check_setup(status == 200, f"the upload got {status}: {body}")
    return json.loads(body)["upload_id"]


def commit_upload(node, operation_id, upload_id):
    put = {"type": "put", "namespace": "table", "name": "part", "upload_id": upload_id}
    body, headers = json.dumps({"mutations": [put]}), {"Idempotency-Key": operation_id}
    return send_request(node["url"], "POST", "/v1/transactions?timeout_ms=3000", body, headers)[0]


def main():
    with Deployment() as deployment:
        first_node, second_node = deployment.start_node("a"), deployment.start_node("b")
        operation_id = generate_operation_id()
        if IS_CONTROL:
            status = commit_upload(first_node, operation_id, stage_upload(first_node, b"first"))
        else:
            status = publish_part(first_node, "table", "part", b"first", operation_id)[0]
        check_setup(status == 200, f"the first use got {status}")
        status = commit_upload(second_node, operation_id, stage_upload(first_node, b"second"))
        content = read_part(first_node, "table", "part")[1]
        summary = f"the put of b'second' got {status}, and the part has {content}"
        report_findings([summary] * (status == 200), summary)


run_main(main)

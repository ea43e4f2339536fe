#!/usr/bin/env python3
"""A gateway of 0.2 commits multipart calls. Their retries, with the same invocation ids, reach the
upgraded pool.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control sends the first tries to this release.
"""

import html
import re
import uuid

from _deployment import GATEWAY_CREDENTIALS, report_findings, send_s3_request
from _repair import IS_CONTROL, OperatorDeployment, kill_node, require, start_previous_node


def send_call(node, call, try_number=1):
    invocation_id, method, path, body, query = call
    return send_s3_request(
        node["s3_url"],
        GATEWAY_CREDENTIALS,
        method,
        path,
        body,
        query,
        {"amz-sdk-invocation-id": invocation_id, "amz-sdk-request": f"attempt={try_number}; max=5"},
    )


def run_call(node, method, path, body=b"", query=None):
    """Returns the call, its status and its response body."""
    call = str(uuid.uuid4()), method, path, body, query
    status, response = send_call(node, call)
    require(status in (200, 204), f"{method} {path} gave {status}: {response}")
    return call, status, response


def create_upload(node, path):
    return re.search(
        "<UploadId>(.*?)<", run_call(node, "POST", path, query={"uploads": ""})[2].decode()
    )[1]


with OperatorDeployment() as deployment:
    node = deployment.start_node("a") if IS_CONTROL else start_previous_node(deployment, "a")
    calls = {"PutObject": run_call(node, "PUT", "/bucket/plain", b"data")}
    query = {"uploadId": create_upload(node, "/bucket/completed")}
    run_call(node, "PUT", "/bucket/completed", b"data", query | {"partNumber": "1"})
    etag = html.unescape(
        re.search(
            "<ETag>(.*?)<", run_call(node, "GET", "/bucket/completed", query=query)[2].decode()
        )[1]
    )
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>"
    calls["CompleteMultipartUpload"] = run_call(
        node, "POST", "/bucket/completed", document.encode(), query
    )
    calls["UploadPart"] = run_call(
        node,
        "PUT",
        "/bucket/open",
        b"data",
        {"uploadId": create_upload(node, "/bucket/open"), "partNumber": "1"},
    )
    calls["AbortMultipartUpload"] = run_call(
        node,
        "DELETE",
        "/bucket/aborted",
        query={"uploadId": create_upload(node, "/bucket/aborted")},
    )
    kill_node(node)

    node = deployment.start_node("a")
    require(
        run_call(node, "GET", "/bucket/completed")[2] == b"data",
        "the completed object is unreadable",
    )
    findings = []
    for name, (call, first_status, _) in calls.items():
        status, response = send_call(node, call, try_number=2)
        print(
            f"{name}: {first_status}, then {status} "
            f"{response[-200:] if status != first_status else ''}"
        )
        if status != first_status:
            findings.append(f"the retry of a committed {name} got {status}")
    report_findings(findings, "every retry got the first answer")

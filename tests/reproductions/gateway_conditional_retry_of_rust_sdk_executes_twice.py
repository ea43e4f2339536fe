#!/usr/bin/env python3
"""The tries of one call with an invocation id execute once.

Two calls have the headers of the AWS SDK for Rust. The first try of each commits, its reply is
lost, another client changes the key, and the SDK retries:

- a copy with `x-amz-copy-source-if-match`, whose target the other client replaces;
- a PUT with `If-None-Match: *`, whose object the other client deletes.

Version 0.3.0 passes. With --cpp, the SDK is that for C++. With --control, it is botocore.
"""

import sys
import uuid

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup

COLLIDING_AGENT = "aws-sdk-cpp/1.11.600" if "--cpp" in sys.argv else "aws-sdk-rust/1.3.8"


def retry_after_change(client, path, body, headers, change_method, change_body=b""):
    """Returns the status of the retry, and the response to a later GET."""
    headers = headers | {
        "amz-sdk-invocation-id": str(uuid.uuid4()),
        "user-agent": "Botocore/1.40" if IS_CONTROL else COLLIDING_AGENT,
    }

    def send_try(try_number):
        try_headers = headers | {"amz-sdk-request": f"attempt={try_number}; max=3"}
        return client.send_request("PUT", path, body, headers=try_headers).status

    require_setup(send_try(1) == 200, f"the first try on {path} failed")
    change_status = client.send_request(change_method, path, change_body).status
    require_setup(change_status in (200, 204), f"{change_method} {path} got {change_status}")
    return send_try(2), client.send_request("GET", path)


with Deployment() as deployment:
    gateway = S3Client(deployment.start_node("server0")["s3_url"])
    source = gateway.send_request("PUT", "/bucket/source", b"older")
    require_setup(source.status == 200, "the PUT of the source failed")
    copy_headers = {
        "x-amz-copy-source": "/bucket/source",
        "x-amz-copy-source-if-match": source.headers["etag"],
    }
    findings = []
    status, read = retry_after_change(gateway, "/bucket/copy", b"", copy_headers, "PUT", b"newer")
    if read.body != b"newer":
        findings.append(f"the retried copy got {status}, and replaced b'newer' with {read.body}")
    status, read = retry_after_change(
        gateway, "/bucket/job", b"unique job", {"if-none-match": "*"}, "DELETE"
    )
    if read.status != 404:
        findings.append(f"the retried create got {status}, and brought the deleted object back")
report_findings(findings, "neither retry was executed again")

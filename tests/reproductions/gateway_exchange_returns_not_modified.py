#!/usr/bin/env python3
"""The date conditions of a GET detect an object that an exchange of namespaces has replaced.

A client reads live/model, which is newer than previous/model. Three seconds later, an operator
rolls back with exchange_namespaces. The client then revalidates its copy with If-Modified-Since,
and continues a download with If-Unmodified-Since. With --control, a CopyObject makes the rollback.
"""

import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import ApiClient, create_transfer

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    for path, content in (("/previous/model", b"version-1"), ("/live/model", b"VERSION-2")):
        require_setup(client.send_request("PUT", path, content).status == 200, "a PUT failed")
        time.sleep(3)
    last_modified = client.send_request("GET", "/live/model").headers["last-modified"]
    if IS_CONTROL:
        client.send_request("PUT", "/live/model", headers={"x-amz-copy-source": "/previous/model"})
    else:
        ApiClient(node).commit_transaction(
            create_transfer("exchange_namespaces", "live", "previous")
        )
    time.sleep(3)
    current = client.send_request("GET", "/live/model")
    require_setup(current.body == b"version-1", f"the rollback has left {current.body}")
    print(f"Last-Modified was {last_modified}, and is {current.headers['last-modified']}")
    revalidation = client.send_request(
        "GET", "/live/model", headers={"if-modified-since": last_modified}
    )
    continuation = client.send_request(
        "GET", "/live/model", headers={"if-unmodified-since": last_modified, "range": "bytes=4-"}
    )
findings = []
if revalidation.status == 304:
    findings.append("If-Modified-Since gets 304 for an object that was replaced 3 s earlier")
if continuation.status == 206:
    findings.append(
        f"If-Unmodified-Since gets 206, so a continued download is {b'VERS' + continuation.body}"
    )
report_findings(findings, f"the conditions got {revalidation.status} and {continuation.status}")

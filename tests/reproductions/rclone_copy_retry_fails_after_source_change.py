#!/usr/bin/env python3
"""GW2: each try of a call gets the first answer.

rclone's CopyObject with new metadata commits. Another client then replaces or deletes the source,
and the copy is retried with its invocation id, as after a lost reply.

With --control, the source does not change.
"""

import re
import sys
import uuid

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_s3_request

RCLONE_HEADERS = {"user-agent": "rclone/v1.73"}
ETAG_PATTERN = rb"<ETag>.*</ETag>"

findings = []
with Deployment() as deployment:
    gateway_url = deployment.start_node("a")["s3_url"]

    def send_call(method, path, body=b"", headers=None):
        return send_s3_request(gateway_url, GATEWAY_CREDENTIALS, method, path, body, None, headers)

    def check_call(*arguments):
        status, body = send_call(*arguments)
        if status not in (200, 204):
            print(f"SETUP ERROR: {arguments} got {status}: {body}")
            sys.exit(2)
        return status, body

    check_call("PUT", "/bucket")
    for method, body in (("PUT", b"2"), ("DELETE", b"")):
        digest_header = {"content-md5": "xMpCOKC5I4INzFCab3WEmw=="}
        check_call("PUT", "/bucket/source", b"1", RCLONE_HEADERS | digest_header)
        headers = RCLONE_HEADERS | {
            "x-amz-copy-source": "/bucket/source",
            "x-amz-metadata-directive": "REPLACE",
            "x-amz-meta-mtime": "1",
            "amz-sdk-invocation-id": str(uuid.uuid4()),
        }
        path = f"/bucket/copy_{method}"
        first = check_call("PUT", path, b"", headers | {"amz-sdk-request": "attempt=1; max=3"})
        if "--control" not in sys.argv:
            check_call(method, "/bucket/source", body)
        retry = send_call("PUT", path, b"", headers | {"amz-sdk-request": "attempt=2; max=3"})
        if retry[0] != 200 or re.search(ETAG_PATTERN, first[1])[0] not in retry[1]:
            findings.append(f"after a {method} of the source, the retry got {retry[0]}")
report_findings(findings, "each retry got the first answer")

#!/usr/bin/env python3
"""HeadObject must return the user metadata that a CopyObject with REPLACE has set.

rclone uploads an object. Another client copies it, and states its MD5 digest in
`x-amz-meta-md5chksum`. With --control, that client uploads the source itself.
"""

import base64
import hashlib

from _deployment import Deployment, report_findings
from _gateway import S3Client
from _repair import IS_CONTROL, require

CONTENT = b"content"
DIGEST = base64.b64encode(hashlib.md5(CONTENT).digest()).decode()
METADATA = {"x-amz-meta-md5chksum": DIGEST, "x-amz-meta-owner": "analytics"}

with Deployment() as deployment:
    client = S3Client(deployment.start_node("server-0")["s3_url"])
    put_headers = {"content-md5": DIGEST} | ({} if IS_CONTROL else {"user-agent": "rclone/v1.73"})
    copy_headers = {"x-amz-copy-source": "/bucket/source", "x-amz-metadata-directive": "REPLACE"}
    responses = [
        client.send_request("PUT", "/bucket/source", CONTENT, headers=put_headers),
        client.send_request("PUT", "/bucket/copy", headers=copy_headers | METADATA),
        client.send_request("HEAD", "/bucket/copy"),
    ]
    require(all(response.status == 200 for response in responses), f"responses: {responses}")
findings = [
    f"HeadObject lacks the header {name} that the copy has set"
    for name, value in METADATA.items()
    if responses[-1].headers.get(name) != value
]
report_findings(findings, "HeadObject returns all metadata of the copy")

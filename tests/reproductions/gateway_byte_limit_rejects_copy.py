#!/usr/bin/env python3
"""`bytes-per-second` delays only uploads and downloads, and never a commit.

A key with 100 KB/s uploads 4 MB under a temporary name. It then renames the object as S3 clients
do, with CopyObject, which moves no bytes, and lists the parts of a multipart upload. With
--control, the upload has 4 KB.
"""

import os

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import write_access_file

ACCESS_FILE = """
[s3-keys.ingest]
secret = "ingest-secret"
write-names = ["events"]
bytes-per-second = 100_000
"""

with Deployment() as deployment:
    node = deployment.start_node(
        "server", "--access-file", write_access_file(deployment, ACCESS_FILE)
    )
    client = S3Client(node["s3_url"], ("ingest", "ingest-secret"))
    creation = client.send_request("POST", "/events/multipart", query={"uploads": ""})
    upload = {"uploadId": find_elements(creation.body, "UploadId")[0]}
    content = os.urandom(4_000 if IS_CONTROL else 4_000_000)
    require_setup(client.send_request("PUT", "/events/temporary", content).status == 200, "PUT")
    statuses = {
        "CopyObject": client.send_request(
            "PUT", "/events/final", headers={"x-amz-copy-source": "/events/temporary"}
        ).status,
        "ListParts": client.send_request("GET", "/events/multipart", query=upload).status,
    }
report_findings(
    [
        f"{operation} gets {status} for the bytes of an earlier upload"
        for operation, status in statuses.items()
        if status != 200
    ],
    "CopyObject and ListParts got 200",
)

#!/usr/bin/env python3
"""RATE1: `bytes-per-second` limits the bytes that a key moves through the node, also by a copy.

A key with 100 KB/s copies 20 ranges of 5 MiB with UploadPartCopy, for each of which the node
downloads the bytes and uploads them again. With --control, the key has no limit.
"""

import os
import time

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements, require_setup
from _gateway_helpers import write_access_file

ACCESS_FILE = f"""
[s3-keys.ingest]
secret = "ingest-secret"
write-names = ["events"]
{"" if IS_CONTROL else "bytes-per-second = 100_000"}
"""
RANGE_BYTES = 5 << 20

with Deployment() as deployment:
    node = deployment.start_node(
        "server", "--access-file", write_access_file(deployment, ACCESS_FILE)
    )
    owner = S3Client(node["s3_url"], GATEWAY_CREDENTIALS)
    require_setup(
        owner.send_request("PUT", "/events/source", os.urandom(6 << 20)).status == 200, "PUT"
    )
    client = S3Client(node["s3_url"], ("ingest", "ingest-secret"))
    creation = client.send_request("POST", "/events/copy", query={"uploads": ""})
    upload = {"uploadId": find_elements(creation.body, "UploadId")[0]}
    keys_before = set(deployment.list_keys("pool/"))
    start_time, copied_bytes = time.monotonic(), 0
    for number in range(1, 21):
        headers = {
            "x-amz-copy-source": "/events/source",
            "x-amz-copy-source-range": f"bytes={number}-{number + RANGE_BYTES - 1}",
        }
        query = upload | {"partNumber": str(number)}
        if client.send_request("PUT", "/events/copy", query=query, headers=headers).status != 200:
            break
        copied_bytes += RANGE_BYTES
    duration_s = time.monotonic() - start_time
    stored_bytes = sum(
        len(deployment.send_store_request("GET", key) or b"")
        for key in set(deployment.list_keys("pool/")) - keys_before
    )
summary = f"the key copied {copied_bytes >> 20} MiB in {duration_s:.1f} s, which added "
summary += f"{stored_bytes >> 20} MiB to the store"
is_over_limit = stored_bytes > 2 * RANGE_BYTES + 100_000 * duration_s
report_findings([summary + " at a limit of 100 KB/s"] * (is_over_limit and not IS_CONTROL), summary)

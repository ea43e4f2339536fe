#!/usr/bin/env python3
"""docs/s3-gateway.md: a listing whose instant has expired continues, unless anything but a gateway
key has changed the bucket since that instant.

A native transaction commits 2 s before the first page. Afterwards only the gateway writes. With
--control, it commits 6 s before the first page.
"""

import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, find_elements
from _gateway_helpers import ApiClient, create_empty_put

with Deployment() as deployment:
    node = deployment.start_node("server", "--gc-retention", "2", "--gc-interval", "1")
    client = S3Client(node["s3_url"])
    ApiClient(node).commit_transaction(*(create_empty_put("table", name) for name in "abc"))
    time.sleep(6 if IS_CONTROL else 2)
    query = {"max-keys": "2", "list-type": "2"}
    first_page = client.send_request("GET", "/table", query=query).body
    for _ in range(28):
        client.send_request("PUT", "/table/a", b"data")
        time.sleep(0.5)
    query["continuation-token"] = find_elements(first_page, "NextContinuationToken")[0]
    status = client.send_request("GET", "/table", query=query).status
summary = f"the second page got {status} after only gateway writes"
report_findings([summary] * (status != 200), summary)

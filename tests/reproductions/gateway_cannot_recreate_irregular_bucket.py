#!/usr/bin/env python3
"""NS2: CreateBucket creates a deleted bucket again, for every name that the gateway serves.

With --control, the name has a hyphen instead of an underscore.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client
from _gateway_helpers import ApiClient

BUCKET = "my-table" if IS_CONTROL else "my_table"

with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    statuses = [client.send_request("PUT", f"/{BUCKET}/first", b"x").status]
    if statuses == [200]:
        ApiClient(node).commit_transaction({"type": "delete_namespace", "namespace": BUCKET})
        statuses.append(client.send_request("PUT", f"/{BUCKET}").status)
        statuses.append(client.send_request("PUT", f"/{BUCKET}/second", b"x").status)
summary = f"PutObject, CreateBucket after the deletion, and PutObject got {statuses}"
report_findings([summary] * (statuses[0] != statuses[-1]), summary)

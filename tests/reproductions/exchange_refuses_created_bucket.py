#!/usr/bin/env python3
"""NS5: a bucket that CreateBucket has created, and that is listed, can be exchanged.

With --control, the bucket has had an object.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import ApiClient, create_transfer

with Deployment() as deployment:
    node = deployment.start_node("server")
    client, api = S3Client(node["s3_url"]), ApiClient(node)
    for path in ("/events/object", "/staging", *["/staging/object"] * IS_CONTROL):
        require_setup(client.send_request("PUT", path).status == 200, f"PUT {path}")
    is_listed = "staging" in api.list_namespaces()
    status, outcome = api.send_transaction(
        create_transfer("exchange_namespaces", "events", "staging")
    )
summary = (
    f"the bucket is listed: {is_listed}; its exchange got {status} {outcome.get('message', '')}"
)
report_findings([summary] * (is_listed and status != 200), summary)

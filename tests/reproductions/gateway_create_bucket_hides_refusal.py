#!/usr/bin/env python3
"""A CreateBucket that gets 200 has created the bucket.

A split table with a shard key delimiter is deleted, and an S3 client creates its bucket again.
With --control, the table has no delimiter.
"""

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client
from _gateway_helpers import ApiClient
from _shards import split_namespace

findings = []
with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", "--split-load", "30") for index in range(3)]
    api, client = ApiClient(nodes[0]), S3Client(nodes[0]["s3_url"])
    for bucket in ("events-1", "events-2", "events-3"):
        fields = {} if IS_CONTROL else {"shard_key_delimiter": "/"}
        api.commit_transaction({"type": "set_properties", "namespace": bucket, **fields})
        for index in range(20):
            api.publish_part(bucket, f"{index}/part")
        split_namespace(nodes, bucket)
        api.commit_transaction({"type": "delete_namespace", "namespace": bucket})
        create_status = client.send_request("PUT", f"/{bucket}").status
        head_status = client.send_request("HEAD", f"/{bucket}").status
        put_status = client.send_request("PUT", f"/{bucket}/key", b"content").status
        summary = f"CreateBucket got {create_status}, then HeadBucket {head_status}"
        summary += f" and PutObject {put_status}"
        print(f"{bucket}: {summary}")
        if create_status == 200 and 404 in (head_status, put_status):
            findings = [summary]
report_findings(findings, "each bucket exists after the 200 of its CreateBucket")

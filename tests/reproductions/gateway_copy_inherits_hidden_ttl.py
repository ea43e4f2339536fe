#!/usr/bin/env python3
"""An object that CopyObject has acknowledged stays, unless the replies state its expiry.

A native writer publishes a part with a TTL. The AWS CLI copies it into an archive bucket, with
--metadata-directive REPLACE. With --control, the part has no TTL.
"""

import time

from _deployment import Deployment, build_tar, report_findings
from _gateway import IS_CONTROL, S3Client, find_engine_program, require_setup
from _gateway_helpers import ApiClient, run_s3_program

TTL_MS = 10_000

with Deployment() as deployment:
    aws = find_engine_program("aws/bin/aws")
    node = deployment.start_node("server")
    api, client = ApiClient(node), S3Client(node["s3_url"])
    _, upload = api.send_request(
        "POST", "/v1/namespaces/results/uploads", build_tar({"data": b"42"})
    )
    ttl_field = {} if IS_CONTROL else {"ttl_ms": TTL_MS}
    api.commit_transaction(
        {"type": "put", "namespace": "results", "name": "report", **upload, **ttl_field}
    )
    copy = run_s3_program(
        deployment,
        node["s3_url"],
        *(aws, "--endpoint-url", node["s3_url"], "s3", "cp", "--metadata-directive", "REPLACE"),
        *("s3://results/report", "s3://archive/report"),
    )
    print(copy.stdout[-200:], copy.stderr)
    require_setup("404" not in copy.stderr, "the source has expired before the copy")
    headers = client.send_request("HEAD", "/archive/report").headers
    print(f"HeadObject of the copy: {headers}")
    time.sleep(TTL_MS / 1000 + 6)
    status = client.send_request("GET", "/archive/report").status
is_lost = copy.returncode == 0 and status == 404 and "x-amz-expiration" not in headers
report_findings(
    ["the acknowledged copy gets 404 after the TTL of its source, which no S3 reply shows"]
    * is_lost,
    f"a GET of the copy got {status}",
)

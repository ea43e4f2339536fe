#!/usr/bin/env python3
"""B3, GW1: during an upgrade, the retry of a conditional PUT gets 412 from its own first try.

The first try of the AWS SDK for Rust commits on a gateway of 0.3.0, and its reply is ignored. The
node restarts with this version, and gets the retry.

With --control, the first node has this version too. --botocore selects that User-Agent.
"""

import sys

from _deployment import Deployment, report_findings
from _gateway import S3Client, require_setup
from _older_node import start_older_node


def send_try(node, try_number):
    headers = {
        "user-agent": "Botocore/1.40" if "--botocore" in sys.argv else "aws-sdk-rust/1.3.8",
        "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
        "amz-sdk-request": f"attempt={try_number}; max=3",
        "if-none-match": "*",
    }
    client = S3Client(node["s3_url"])
    return client.send_request("PUT", "/events/commit-1", b"rows", None, headers).status


with Deployment() as deployment:
    node = start_older_node(deployment, "db-1")
    require_setup(send_try(node, 1) == 200, "the first try failed")
    node["process"].terminate()
    node["process"].wait()
    status = send_try(deployment.start_node("db-1"), 2)
report_findings(
    ["the retry got 412, although its first try has committed"] * (status == 412),
    f"the retry got {status}",
)

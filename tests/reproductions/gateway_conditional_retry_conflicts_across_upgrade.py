#!/usr/bin/env python3
"""B3, GW1: during an upgrade, the retry of a conditional PUT gets 412 from its own first try.

The first try of the AWS SDK for Rust commits on a gateway of 0.3.0, and its reply is ignored. The
node restarts with this version, and gets the retry. DEED_FORMAT_3_BIN_DIR names 0.3.0.

With --control, the first node has this version too. --botocore selects that User-Agent.
"""

import os
import sys
from pathlib import Path

import _deployment
from _deployment import BIN_DIRECTORY, Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup


def send_try(node, try_number):
    headers = {
        "user-agent": "Botocore/1.40" if "--botocore" in sys.argv else "aws-sdk-rust/1.3.8",
        "amz-sdk-invocation-id": "33a04f86-0000-4000-a178-266500000000",
        "amz-sdk-request": f"attempt={try_number}; max=3",
        "if-none-match": "*",
    }
    client = S3Client(node["s3_url"])
    return client.send_request("PUT", "/events/commit-1", b"rows", None, headers).status


require_setup("DEED_FORMAT_3_BIN_DIR" in os.environ, "DEED_FORMAT_3_BIN_DIR is not set")
with Deployment() as deployment:
    if not IS_CONTROL:
        _deployment.BIN_DIRECTORY = Path(os.environ["DEED_FORMAT_3_BIN_DIR"]).resolve()
    node = deployment.start_node("db-1")
    require_setup(send_try(node, 1) == 200, "the first try failed")
    node["process"].terminate()
    node["process"].wait()
    _deployment.BIN_DIRECTORY = BIN_DIRECTORY
    status = send_try(deployment.start_node("db-1"), 2)
report_findings(
    ["the retry got 412, although its first try has committed"] * (status == 412),
    f"the retry got {status}",
)

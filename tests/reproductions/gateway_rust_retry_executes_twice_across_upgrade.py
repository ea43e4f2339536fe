#!/usr/bin/env python3
"""GW2: during an upgrade, a PUT or DELETE of the AWS SDK for Rust is executed twice.

The first tries commit on a gateway of 0.3.0, and their replies are ignored. Another client then
writes both keys. The node restarts with this version, and gets the retries. All settings are the
defaults.

With --control, the first node has this version too. --botocore and --cpp select that User-Agent.
"""

import sys

from _deployment import Deployment, report_findings
from _gateway import S3Client, require_setup
from _older_node import start_older_node

USER_AGENTS = {"--botocore": "Botocore/1.40", "--cpp": "aws-sdk-cpp/1.11.833"}
BODIES = {"PUT": b"older", "DELETE": b""}


def send_try(client, method, try_number):
    headers = {
        "user-agent": USER_AGENTS.get(sys.argv[-1], "aws-sdk-rust/1.3.8"),
        "amz-sdk-invocation-id": f"33a04f86-0000-4000-a178-26650000000{len(method)}",
        "amz-sdk-request": f"attempt={try_number}; max=3",
    }
    return client.send_request(method, f"/events/{method}", BODIES[method], None, headers).status


with Deployment() as deployment:
    node = start_older_node(deployment, "db-1")
    client = S3Client(node["s3_url"])
    for method in BODIES:
        require_setup(send_try(client, method, 1) in (200, 204), f"the first {method} failed")
        status = client.send_request("PUT", f"/events/{method}", b"newer").status
        require_setup(status == 200, f"the later write got {status}")
    node["process"].terminate()
    node["process"].wait()
    client = S3Client(deployment.start_node("db-1")["s3_url"])
    findings = []
    for method in BODIES:
        status = send_try(client, method, 2)
        if client.send_request("GET", f"/events/{method}").body != b"newer":
            findings.append(f"the retry of the {method} got {status}, and a later write is lost")
report_findings(findings, "the later writes remain")

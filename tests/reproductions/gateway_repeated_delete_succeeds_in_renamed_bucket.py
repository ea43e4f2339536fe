#!/usr/bin/env python3
"""GW1 and GW8: a DELETE in a renamed bucket gets 404, also from the AWS SDKs for C++ and Rust.

A bucket is renamed. The replies to the first two tries of a DELETE are lost, and the third arrives.
Two forked workers then send the first tries of identical calls. No such request may get 204, since
the object remains in the renamed bucket. With --control, the User-Agent is that of another SDK.
"""

import time
import uuid

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import ApiClient, create_transfer

USER_AGENT = "Botocore/1.40" if IS_CONTROL else "aws-sdk-cpp/1.11"
TRY_NUMBERS = {"retried": (1, 2, 3), "forked": (1, 1)}

findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    client = S3Client(node["s3_url"])
    for key in TRY_NUMBERS:
        require_setup(client.send_request("PUT", f"/events/{key}", b"data").status == 200, "PUT")
    ApiClient(node).commit_transaction(create_transfer("rename_namespace", "events", "archive"))
    for key, try_numbers in TRY_NUMBERS.items():
        headers = {"amz-sdk-invocation-id": str(uuid.uuid4()), "user-agent": USER_AGENT}
        time.sleep(1 - time.time() % 1)  # The forked workers sign within one second.
        statuses = [
            client.send_request(
                "DELETE",
                f"/events/{key}",
                headers=headers | {"amz-sdk-request": f"attempt={try_number}; max=3"},
            ).status
            for try_number in try_numbers
        ]
        if 204 in statuses and client.send_request("GET", f"/archive/{key}").status == 200:
            findings.append(f"the {key} DELETEs got {statuses}, and the object remains")
report_findings(findings, "no DELETE in the renamed bucket was acknowledged")
